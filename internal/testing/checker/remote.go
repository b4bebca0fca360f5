package checker

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

const recordingHeader = "qshard-check recording 1\n"

// Recording is everything that the clients of a run sent and received.
type Recording struct {
	ShardCount int
	Accounts   []*history.Account
	Ledger     bench.Ledger
	// Mismatches are the wrong answers to the background load.
	Mismatches []bench.Mismatch
	// LossReports are those made while recording. Later ones permit no loss.
	LossReports []status.LossReport
}

func (r *Recording) encode(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	_, err := buffered.WriteString(recordingHeader)
	return errors.Join(err, gob.NewEncoder(buffered).Encode(r), buffered.Flush())
}

func decodeRecording(reader io.Reader) (*Recording, error) {
	header := make([]byte, len(recordingHeader))
	if _, err := io.ReadFull(reader, header); err != nil || string(header) != recordingHeader {
		return nil, fmt.Errorf("the file does not begin with %q", recordingHeader)
	}
	var r Recording
	if err := gob.NewDecoder(reader).Decode(&r); err != nil {
		return nil, err
	}
	if r.ShardCount < 1 {
		return nil, fmt.Errorf("the shard count is %d", r.ShardCount)
	}
	for _, account := range r.Accounts {
		if err := account.Validate(); err != nil {
			return nil, err
		}
	}
	return &r, nil
}

// RemoteConfig describes a check of an existing cluster, whose faults someone else injects.
type RemoteConfig struct {
	// Client must list HTTP URLs.
	Client client.Options
	// Path is the recording's file. Failed histories are saved beside it.
	Path string
	// AllowReportedLoss accepts missing writes that a loss report made while recording covers.
	AllowReportedLoss bool
	Output            io.Writer

	// The rest applies only to Record.
	Load                Load
	Duration, MaxOutage time.Duration
}

// Record sends load for config.Duration, saves the recording, and audits it.
func Record(ctx context.Context, config RemoteConfig) (Result, error) {
	cluster, err := client.New(config.Client)
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	before, err := getStatus(ctx, cluster)
	if err != nil {
		return Result{}, err
	}
	if before.Shards.Total == 0 {
		return Result{}, errors.New("the cluster has no shards yet")
	}
	file, err := os.Create(config.Path)
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	r := newReporter(config.Output)
	load, err := startTraffic(ctx, r, config.Load, workload.Config{Client: config.Client, ShardCount: before.Shards.Total})
	if err != nil {
		return Result{}, err
	}
	r.logEvent("recording for %v", config.Duration)
	select {
	case <-time.After(config.Duration):
	case <-load.finished:
	}
	recording, err := load.finish(r, &exemptions{}, config.MaxOutage)
	if err != nil {
		return Result{}, err
	}
	// The recording is saved even if the cluster is down now, for a later Audit.
	after, statusErr := getStatus(ctx, cluster)
	recording.LossReports = slices.DeleteFunc(after.LossReports, func(report status.LossReport) bool {
		return slices.Contains(before.LossReports, report)
	})
	if err := errors.Join(recording.encode(file), file.Sync(), statusErr); err != nil {
		return r.getResult(), err
	}
	r.logEvent("saved %s", config.Path)
	return config.auditRecording(ctx, r, cluster, recording, load.changes)
}

// Audit checks a saved recording against what the cluster now holds.
func Audit(ctx context.Context, config RemoteConfig) (Result, error) {
	file, err := os.Open(config.Path)
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	recording, err := decodeRecording(file)
	if err != nil {
		return Result{}, fmt.Errorf("read %s: %w", config.Path, err)
	}
	cluster, err := client.New(config.Client)
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	return config.auditRecording(ctx, newReporter(config.Output), cluster, recording, nil)
}

func (c *RemoteConfig) auditRecording(ctx context.Context, r *reporter, cluster *client.Client, recording *Recording, changes *changeMonitor) (Result, error) {
	losses := &lossPolicy{reports: recording.LossReports}
	if c.AllowReportedLoss {
		losses.allowed.begin(time.Time{}, nil)
	}
	r.addFigure("loss reports", "%d", len(losses.reports))
	(&auditor{reporter: r, cluster: cluster, losses: losses, changes: changes, directory: filepath.Dir(c.Path)}).audit(ctx, recording)
	return r.getResult(), ctx.Err()
}
