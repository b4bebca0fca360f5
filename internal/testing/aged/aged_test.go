package aged

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli"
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
	command := reportCommand{From: start.Add(time.Minute), To: start.Add(3 * time.Minute), Step: time.Minute}
	for _, latency := range []time.Duration{time.Millisecond, time.Second} {
		path := filepath.Join(t.TempDir(), "output")
		command.Files = append(command.Files, path)
		for minute := range int64(5) {
			line := &interval{Time: start.Add(time.Duration(minute) * time.Minute)}
			line.getGroup(groupSendDelays).record(outcome{})
			line.getGroup(groupReads).record(outcome{latency: latency})
			requireSuccess(t, appendIntervals(path, []*interval{line, {Time: line.Time, Bucket: &bucketStats{Put: 60 * minute * minute}}}))
		}
	}
	total, rows, err := command.mergeFiles()
	requireSuccess(t, err)
	if reads := total.requests.getGroup(groupReads); reads.Count != 4 || reads.SlowCount != 2 || reads.getPercentileMs(50) > 2 || reads.getPercentileMs(99) < 1000 {
		t.Errorf("the reads are %+v, expected two of 1 ms and two of 1 s", reads)
	}
	totalRates, _ := total.bucket.computeRates()
	if rowRates, _ := rows[1].bucket.computeRates(); totalRates.puts != 4 || rowRates.puts != 3 {
		t.Errorf("the PUT rate is %v, and %v in the first minute, expected 4 and 3", totalRates.puts, rowRates.puts)
	}
}

func TestClusterServesDataSetThatWasBuiltInParts(t *testing.T) {
	ctx, standIn := clustertest.NewContext(t), servertest.Start(t, bucketserver.Config{InMemory: true})
	options := LoadOptions{Shape: dataset.Shape{Nodes: 3, AccountsPerNode: 100, Records: 300, Shards: 6}, Mix: "social", WritesPerNode: 100, Duration: time.Second, Interval: 100 * time.Millisecond, Output: filepath.Join(t.TempDir(), "output")}
	for part := range 2 {
		requireSuccess(t, dataset.Build(ctx, s3store.Config{
			URL: devcluster.DefaultBucketURL, Endpoint: standIn.URL, AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential,
		}, options.Shape, dataset.Part{Part: part, PartCount: 2}, dataset.NewestFormat, t.Output()))
	}
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 6, BucketEndpoint: standIn.URL, Environment: devcluster.StandInEnvironment})
	connection := cli.ClientFlags{Endpoint: cluster.GetEndpoints(), Timeout: requestTimeout}
	requireSuccess(t, (&rollbackCommand{Shape: options.Shape, Part: dataset.Part{Part: 1, PartCount: 2}, Connection: connection, AccountCount: 100}).Run(ctx))
	load := loadCommand{options, dataset.Part{PartCount: 2}, connection, standIn.URL, []phaseArgument{{name: "steady"}, {name: "history-lists"}, {name: "history-gets"}}}
	requireSuccess(t, load.Run(ctx))
	total, _, err := (&reportCommand{Step: time.Second, Files: []string{options.Output}}).mergeFiles()
	if reads := total.requests.getGroup(groupReads); err != nil || reads.Count == 0 || reads.FailureCount > 0 {
		t.Errorf("the output has %+v and the error %v, expected reads that all succeed", total.requests, err)
	}
	output, err := os.ReadFile(options.Output)
	requireSuccess(t, err)
	phasesWithReads := map[string]bool{}
	for line := range strings.Lines(string(output)) {
		var decoded interval
		if requireSuccess(t, json.Unmarshal([]byte(line), &decoded)); decoded.getGroup(groupReads).Count > 0 {
			phasesWithReads[decoded.Phase] = true
		}
	}
	if len(phasesWithReads) != len(load.Phases) {
		t.Errorf("the phases with reads are %v, expected all %d", phasesWithReads, len(load.Phases))
	}

	load.Used, load.Phases = true, load.Phases[:1]
	requireSuccess(t, load.Run(ctx))
	load.Shape.AccountsPerNode *= 2
	if err := load.Run(ctx); err == nil || !strings.Contains(err.Error(), "wrong answer") {
		t.Errorf("got %v for accounts that the cluster lacks", err)
	}
}

func TestComparisonFindsMissingAndSurplusRecords(t *testing.T) {
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	var configs []s3store.Config
	for _, accountCount := range []int{20, 21} {
		config := s3store.Config{URL: fmt.Sprint("s3://qshard/", accountCount), Endpoint: standIn.URL, AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential}
		requireSuccess(t, dataset.Build(t.Context(), config, dataset.Shape{Nodes: 1, AccountsPerNode: accountCount, Records: 50, Shards: 2}, dataset.Whole, dataset.NewestFormat, t.Output()))
		configs = append(configs, config)
	}
	command := compareCommand{Shape: dataset.Shape{Shards: 2}, BackupStart: time.Now()}
	requireSuccess(t, command.compareBuckets(t.Context(), configs[0], configs[0]))
	for sourceIndex, expected := range []string{"that the source lacks", "lacks the record"} {
		if err := command.compareBuckets(t.Context(), configs[sourceIndex], configs[1-sourceIndex]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
