package aged

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReportMergesGeneratorsWithinRange(t *testing.T) {
	start := time.UnixMicro(dataset.EndUs)
	command := ReportCommand{From: start.Add(time.Minute), To: start.Add(3 * time.Minute), Step: time.Minute}
	for _, latency := range []time.Duration{time.Millisecond, time.Second} {
		path := filepath.Join(t.TempDir(), "output")
		command.Files = append(command.Files, path)
		for minute := range int64(5) {
			line := &interval{Time: start.Add(time.Duration(minute) * time.Minute)}
			line.getGroup(groupSendDelays).record(outcome{})
			line.getGroup(groupReads).record(outcome{latency: latency})
			requireSuccess(t, appendIntervals(path, []*interval{
				line, {Time: line.Time, Bucket: &bucketserver.Stats{Put: 60 * minute * minute}},
			}))
		}
	}
	total, rows, err := command.mergeFiles()
	requireSuccess(t, err)
	if reads := total.requests.getGroup(groupReads); reads.Count != 4 || reads.SlowCount != 2 ||
		reads.getPercentileMs(50) > 2 || reads.getPercentileMs(99) < 1000 {
		t.Errorf("the reads are %+v, expected two of 1 ms and two of 1 s", reads)
	}
	totalRates, _ := total.bucket.computeRates()
	if rowRates, _ := rows[1].bucket.computeRates(); totalRates.puts != 4 || rowRates.puts != 3 {
		t.Errorf("the PUT rate is %v, and %v in the first minute, expected 4 and 3", totalRates.puts, rowRates.puts)
	}
}

func TestClusterServesDataSetThatWasBuiltInParts(t *testing.T) {
	ctx, standIn := clustertest.NewContext(t), servertest.Start(t, bucketserver.Config{InMemory: true})
	shape := dataset.Accounts{AccountsPerNode: 100, Records: 300}.GetShape(3, 6)
	parts := []dataset.Part{{Part: 0, PartCount: 2}, {Part: 1, PartCount: 2}}
	for _, part := range parts {
		requireSuccess(t, dataset.Build(ctx, s3store.Config{
			URL: devcluster.DefaultBucketURL, Endpoint: standIn.URL,
			AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential,
		}, shape, part, dataset.NewestFormat, t.Output()))
	}
	cluster := clustertest.Start(t, devcluster.Config{
		NodeCount: 3, ShardCount: 6, BucketEndpoint: standIn.URL, Environment: devcluster.StandInEnvironment,
	})
	connection := cli.ClientFlags{Endpoint: cluster.GetEndpoints(), Timeout: requestTimeout}
	rollback := dataset.RollbackCommand{Shape: shape, Part: parts[1], Connection: connection, AccountCount: 100}
	requireSuccess(t, rollback.Run(ctx))

	config := Config{
		Options: Options{Mix: "social", Interval: 100 * time.Millisecond, Output: filepath.Join(t.TempDir(), "output")},
		Client:  client.Options{Endpoints: cluster.GetEndpoints()}, Shape: shape, Part: parts[0], Rate: 600,
		StandInURL: standIn.URL, Summaries: t.Output(), OnMismatch: func(mismatch bench.Mismatch) { t.Error(mismatch) },
	}
	runPhases := func(names ...string) *Load {
		load, err := NewLoad(ctx, config)
		requireSuccess(t, err)
		t.Cleanup(func() { load.Close() })
		for _, name := range names {
			requireSuccess(t, load.RunPhase(ctx, name, func() { time.Sleep(time.Second) }))
		}
		return load
	}
	load := runPhases("steady", "history-lists", "history-gets")
	phasesWithReads := map[string]bool{}
	requireSuccess(t, readIntervals(config.Output, func(line *interval) {
		if line.getGroup(groupReads).Count > 0 {
			phasesWithReads[line.Phase] = true
		}
		if line.countFailures() > 0 {
			t.Errorf("a call failed: %s", line.Failure)
		}
	}))
	if len(phasesWithReads) != 3 {
		t.Errorf("the phases with reads are %v, expected all 3", phasesWithReads)
	}

	writes := load.GetWrites()
	writes.Entries[slices.IndexFunc(writes.Entries, func(e entry) bool { return e.isLive() })].Key++
	counts := writes.ReadBack(ctx, load.client, clustertest.Timeout, func(bench.Mismatch) {})
	if counts.Wrong != 1 || int(counts.Verified) != len(writes.Entries)-1 {
		t.Errorf("the read-back of %d records has %+v, expected that only one is missing", len(writes.Entries), counts)
	}

	config.Used = true
	runPhases("steady")
	var mismatchCount atomic.Int64
	config.Shape.AccountsPerNode *= 2
	config.OnMismatch = func(bench.Mismatch) { mismatchCount.Add(1) }
	runPhases("uniform")
	if mismatchCount.Load() == 0 {
		t.Error("no answer about accounts that the cluster lacks was reported as wrong")
	}
}
