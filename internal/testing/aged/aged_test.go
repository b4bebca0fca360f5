package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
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
		times[index], _ = l.addWrite(id, 0)
	}
	const acknowledged, refused, unresolved, concurrent = 0, 1, 2, 3
	l.resolveWrite(id, acknowledged, true)
	l.resolveWrite(id, refused, false)
	acknowledgedCount := l.countAcknowledged()
	l.resolveWrite(id, concurrent, true)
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
		if err := l.checkNewest(&a, likes, acknowledgedCount, test.page); (err == nil) != test.isValid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestClusterServesDataSetThatWasBuiltInParts(t *testing.T) {
	ctx, standIn := clustertest.NewContext(t), servertest.Start(t, bucketserver.Config{InMemory: true})
	options := LoadOptions{Size: Size{Nodes: 3, AccountsPerNode: 500, Shards: 6}, WritesPerNode: 100, Duration: time.Second, Output: filepath.Join(t.TempDir(), "output")}
	for part := range 2 {
		requireSuccess(t, (&buildCommand{Size: options.Size, Range: ShardRange{part, 2}}).build(ctx, s3store.Config{
			URL: devcluster.DefaultBucketURL, Endpoint: standIn.URL, AccessKeyID: servertest.Credential, SecretAccessKey: servertest.Credential,
		}))
	}
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 6, BucketEndpoint: standIn.URL, Environment: devcluster.StandInEnvironment})
	load := loadCommand{options, wholeDataSet, cluster.GetEndpoints(), standIn.URL, []string{"steady", "history-lists", "history-gets"}}
	requireSuccess(t, load.Run(ctx))
	output, err := os.ReadFile(options.Output)
	requireSuccess(t, err)
	for line := range strings.Lines(string(output)) {
		var result phaseResult
		if err := json.Unmarshal([]byte(line), &result); err != nil || result.Reads.Count == 0 || result.Reads.FailureCount > 0 {
			t.Errorf("got %v for the result %s", err, line)
		}
	}

	load.Size.AccountsPerNode *= 2
	if err := load.Run(ctx); err == nil || !strings.Contains(err.Error(), "wrong answer") {
		t.Errorf("got %v for accounts that the cluster lacks", err)
	}
}
