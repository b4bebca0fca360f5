package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// RecordOptions describe one recording process of a cluster whose faults someone else injects.
type RecordOptions struct {
	Connection cli.ClientFlags `embed:""`
	Load       Load            `embed:"" group:"Load" set:"probes=16"`
	Part       dataset.Part    `embed:"" group:"Load"`
	Shape      dataset.Shape   `embed:"" group:"Aged data"`
	Duration   time.Duration   `default:"1m" help:"Length of the recording. SIGINT or SIGTERM ends it early."`
	File       string          `arg:"" help:"The recording to write."`
}

// Record sends load until o.Duration or ctx ends, and saves the recording. Its verdict is left to Audit.
func (o *RecordOptions) Record(ctx context.Context, output io.Writer) (verdict.Result, error) {
	interrupted, ctx, r := ctx.Done(), context.WithoutCancel(ctx), verdict.NewReporter(output)
	file, err := os.Create(o.File)
	if err != nil {
		return verdict.Result{}, err
	}
	defer file.Close()
	t, err := startTraffic(ctx, r, o.Load, trafficTarget{connection: o.Connection, part: o.Part, shape: o.Shape},
		output)
	if err != nil {
		return verdict.Result{}, err
	}
	r.LogEvent("recording for %v", o.Duration)
	select {
	case <-time.After(o.Duration):
	case <-interrupted:
	case <-t.finished:
	}
	recording, err := t.finish()
	if err != nil {
		return r.GetResult(), err
	}
	// The recording is saved even if the cluster is down now.
	after, err := fetchStatus(ctx, o.Connection, o.Connection.Timeout)
	if err != nil {
		r.LogEvent("the loss reports so far are unknown: %v", err)
	}
	recording.LossReports, recording.Result = recording.addLossReports(after.LossReports), r.GetResult()
	return recording.Result, errors.Join(recording.encode(file), file.Sync())
}

// AuditOptions describe the check of a saved recording. No load may run meanwhile.
type AuditOptions struct {
	Connection cli.ClientFlags `embed:""`
	File       string          `arg:"" help:"The recording. Failed histories are saved beside it."`

	Faults            []byte        `type:"filecontent" placeholder:"FILE" help:"JSON array of the injected faults."`
	AllowReportedLoss bool          `help:"Accept missing writes that a loss report made during the recording covers."`
	MaxOutage         time.Duration `default:"15s" help:"Longest time that a shard may be unwritable."`
	ErasureDeadline   time.Duration `default:"30m" help:"The nodes' --erasure-delay."`
	Quick             bool          `help:"Read back 5% of the background; replay only the probes' shards."`
	Segments          []string      `placeholder:"FILE" help:"The files of record-segments, to check the flush age."`

	RestoredEndpoint []string  `and:"restore" placeholder:"URL" help:"Also check this restored copy of the cluster."`
	BackupStart      time.Time `and:"restore" placeholder:"TIME" help:"RFC 3339 time at which its backup began."`
}

// Audit checks the recording against itself and against what the cluster now holds.
func (o *AuditOptions) Audit(ctx context.Context, output io.Writer) (verdict.Result, error) {
	faults, err := decodeFaults(o.Faults)
	if err != nil {
		return verdict.Result{}, err
	}
	if len(faults) > 0 && o.AllowReportedLoss {
		return verdict.Result{}, errors.New("--faults excludes --allow-reported-loss")
	}
	recording, err := loadRecording(o.File)
	if err != nil {
		return verdict.Result{}, fmt.Errorf("read %s: %w", o.File, err)
	}
	cluster, err := testcluster.Connect(o.Connection)
	if err != nil {
		return verdict.Result{}, err
	}
	defer cluster.Close()
	a := &auditor{
		Reporter: verdict.NewReporter(output), allowances: &allowances{}, cluster: cluster,
		directory: filepath.Dir(o.File), maxOutage: o.MaxOutage, isQuick: o.Quick,
		erasureDeadline: guarantee.GetErasureCompletionDeadline(o.ErasureDeadline),
	}
	if len(o.Segments) > 0 {
		a.storedLog, err = loadSegments(o.Segments, recording.Part)
		if err != nil {
			return verdict.Result{}, err
		}
	}
	a.AddResult(recording.Result)
	a.addFaults(faults, recording.Placements)
	a.losses.reports = a.listLossReports(ctx, recording)
	if o.AllowReportedLoss {
		a.losses.reports = recording.LossReports
		a.losses.allowed.begin(time.Time{}, nil)
	}
	a.audit(ctx, recording)
	if len(o.RestoredEndpoint) > 0 {
		err = o.auditRestored(ctx, a.Reporter, recording)
	}
	return a.GetResult(), errors.Join(err, ctx.Err())
}

func (o *AuditOptions) auditRestored(ctx context.Context, r *verdict.Reporter, recording *Recording) error {
	connection := o.Connection
	connection.Endpoint = o.RestoredEndpoint
	restored, err := testcluster.Connect(connection)
	if err != nil {
		return err
	}
	defer restored.Close()
	if err := recording.Sequential.AuditRestored(ctx, r, restored); err != nil {
		return err
	}
	recording.Sequential.CheckRestored(r, o.BackupStart)
	ctx, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
	defer cancel()
	if recording.Changes != nil {
		_, err := restored.ReadChanges(ctx, client.ChangeOptions{Cursor: recording.Changes.Cursors[0]})
		if !errors.Is(err, client.ErrCursorExpired) {
			r.AddViolation(verdict.Safety, "restore: a cursor of the source gave the error %v, expected its expiry",
				err)
		}
	}
	cluster, err := restored.GetStatus(ctx)
	if len(cluster.LossReports) > 0 {
		r.AddViolation(verdict.Safety, "restore: the restored cluster has %d loss reports", len(cluster.LossReports))
	}
	return err
}

func fetchStatus(ctx context.Context, connection cli.ClientFlags, timeout time.Duration) (status.Cluster, error) {
	cluster, err := testcluster.Connect(connection)
	if err != nil {
		return status.Cluster{}, err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return cluster.GetStatus(ctx)
}
