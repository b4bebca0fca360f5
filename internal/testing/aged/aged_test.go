package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestDataSetHasItsStatedShape(t *testing.T) {
	const accountCount = 200_000
	var recordCount, valueBytes int
	for index := range uint32(accountCount) {
		a := getAccount(index)
		last := a.recordCount - 1
		value := appendValue(nil, index, a.getCollection(last), a.getTimeUs(last))
		if !json.Valid(value) || a.getTimeUs(last) >= dataSetEndUs || last > 0 && a.getTimeUs(last) <= a.getTimeUs(last-1) {
			t.Fatalf("account %+v ends with the record %s", a, value)
		}
		recordCount, valueBytes = recordCount+a.recordCount, valueBytes+len(value)
	}
	if meanCount, meanBytes := recordCount/accountCount, valueBytes/accountCount; meanCount < 47 || meanCount > 53 || meanBytes < 240 || meanBytes > 270 {
		t.Errorf("an account has %d records of %d bytes, expected 50 of 250", meanCount, meanBytes)
	}
}

func TestLedgerAcceptsOnlyLinearizablePages(t *testing.T) {
	a := account{recordCount: 100, intervalUs: 1000}
	l, id := newLedger(dataSetEndUs), timelineID{a.index, likes}
	var times [4]int64
	for index := range times {
		times[index] = l.addWrite(id, 0)
	}
	const acknowledged, refused, unresolved, concurrent = 0, 1, 2, 3
	l.resolveWrite(times[acknowledged], true)
	l.resolveWrite(times[refused], false)
	expected := l.getExpectation(&a, likes)
	for index := range 3 * generationSize {
		if l.resolveWrite(l.addWrite(timelineID{a.index, posts}, 0), true); index == generationSize {
			l.resolveWrite(times[concurrent], true)
		}
	}
	if count := len(l.newest) + len(l.unresolved) + len(l.acknowledged.writes); count > generationSize {
		t.Errorf("the ledger has %d entries, expected at most %d", count, generationSize)
	}
	newPage := func(newest ...int64) []int64 { return a.appendTimes(newest, likes, a.recordCount, pageLimit) }
	for name, test := range map[string]struct {
		page    []int64
		isValid bool
	}{
		"acknowledged only":    {newPage(times[acknowledged]), true},
		"optional writes":      {newPage(times[concurrent], times[unresolved], times[acknowledged]), true},
		"stale":                {newPage(), false},
		"refused write":        {newPage(times[refused], times[acknowledged]), false},
		"unknown record":       {newPage(times[concurrent]+1, times[acknowledged]), false},
		"out of order":         {newPage(times[acknowledged], times[unresolved]), false},
		"short":                {newPage(times[acknowledged])[:pageLimit-1], false},
		"skips an aged record": {slices.Delete(a.appendTimes(times[:1:1], likes, a.recordCount, pageLimit+1), 4, 5), false},
	} {
		if err := l.checkNewest(expected, test.page); (err == nil) != test.isValid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestReportMergesGeneratorsWithinRange(t *testing.T) {
	start := time.UnixMicro(dataSetEndUs)
	command := reportCommand{From: start.Add(time.Minute), To: start.Add(3 * time.Minute), Step: time.Minute}
	for _, latency := range []time.Duration{time.Millisecond, time.Second} {
		path := filepath.Join(t.TempDir(), "output")
		command.Files = append(command.Files, path)
		for minute := range int64(5) {
			line := &interval{Time: start.Add(time.Duration(minute) * time.Minute)}
			line.SendDelays.record(0, false)
			line.Reads.record(latency, false)
			requireSuccess(t, appendIntervals(path, []*interval{line, {Time: line.Time, Bucket: &bucketStats{Put: 60 * minute * minute}}}))
		}
	}
	total, rows, err := command.mergeFiles()
	requireSuccess(t, err)
	if reads := total.requests.Reads; reads.Count != 4 || reads.SlowCount != 2 || reads.getPercentileMs(50) > 2 || reads.getPercentileMs(99) < 1000 {
		t.Errorf("the reads are %+v, expected two of 1 ms and two of 1 s", reads)
	}
	totalRates, _ := total.bucket.computeRates()
	if rowRates, _ := rows[1].bucket.computeRates(); totalRates.puts != 4 || rowRates.puts != 3 {
		t.Errorf("the PUT rate is %v, and %v in the first minute, expected 4 and 3", totalRates.puts, rowRates.puts)
	}
}

func TestClusterServesDataSetThatWasBuiltInParts(t *testing.T) {
	ctx, standIn := clustertest.NewContext(t), servertest.Start(t, bucketserver.Config{InMemory: true})
	options := LoadOptions{Size: Size{Nodes: 3, AccountsPerNode: 500, Shards: 6}, WritesPerNode: 100, Duration: time.Second, Interval: 100 * time.Millisecond, Output: filepath.Join(t.TempDir(), "output")}
	for part := range 2 {
		requireSuccess(t, (&buildCommand{Size: options.Size, Range: ShardRange{part, 2}}).build(ctx, s3store.Config{
			URL: devcluster.DefaultBucketURL, Endpoint: standIn.URL, AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential,
		}))
	}
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 6, BucketEndpoint: standIn.URL, Environment: devcluster.StandInEnvironment})
	connection := cli.ClientFlags{Endpoint: cluster.GetEndpoints(), Timeout: requestTimeout}
	requireSuccess(t, (&rollbackCommand{Size: options.Size, Range: wholeDataSet, Connection: connection, AccountCount: 100}).Run(ctx))
	load := loadCommand{options, wholeDataSet, connection, standIn.URL, []phaseArgument{{name: "steady"}, {name: "history-lists"}, {name: "history-gets"}}}
	requireSuccess(t, load.Run(ctx))
	total, _, err := (&reportCommand{Step: time.Second, Files: []string{options.Output}}).mergeFiles()
	if reads := total.requests.Reads; err != nil || reads.Count == 0 || reads.FailureCount > 0 || total.requests.countPending() != 0 {
		t.Errorf("the output has %+v and the error %v, expected reads that all succeed", total.requests, err)
	}
	output, err := os.ReadFile(options.Output)
	requireSuccess(t, err)
	phasesWithReads := map[string]bool{}
	for line := range strings.Lines(string(output)) {
		var decoded interval
		if requireSuccess(t, json.Unmarshal([]byte(line), &decoded)); decoded.Reads.Count > 0 {
			phasesWithReads[decoded.Phase] = true
		}
	}
	if len(phasesWithReads) != len(load.Phases) {
		t.Errorf("the phases with reads are %v, expected all %d", phasesWithReads, len(load.Phases))
	}

	load.Size.AccountsPerNode *= 2
	if err := load.Run(ctx); err == nil || !strings.Contains(err.Error(), "wrong answer") {
		t.Errorf("got %v for accounts that the cluster lacks", err)
	}
}

func TestComparisonFindsMissingAndSurplusRecords(t *testing.T) {
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	var configs []s3store.Config
	for _, accountCount := range []int{20, 21} {
		config := s3store.Config{URL: fmt.Sprint("s3://qshard/", accountCount), Endpoint: standIn.URL, AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential}
		requireSuccess(t, (&buildCommand{Size: Size{Nodes: 1, AccountsPerNode: accountCount, Shards: 2}, Range: wholeDataSet}).build(t.Context(), config))
		configs = append(configs, config)
	}
	command := compareCommand{Size: Size{Shards: 2}, BackupStart: time.Now()}
	requireSuccess(t, command.compareBuckets(t.Context(), configs[0], configs[0]))
	for sourceIndex, expected := range []string{"that the source lacks", "lacks the record"} {
		if err := command.compareBuckets(t.Context(), configs[sourceIndex], configs[1-sourceIndex]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
