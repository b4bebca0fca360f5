package checker

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func getSecond(second int64) time.Time { return time.Unix(second, 0) }

func TestExemptionCoversOnlyItsPeriodAndShards(t *testing.T) {
	exempt := exemptions{
		periods: []*exemption{{[]int{1}, getSecond(10), getSecond(30)}, {nil, getSecond(100), time.Time{}}},
	}
	for _, c := range []struct {
		shard                int
		start, end, expected int64
	}{{1, 8, 33, 3}, {1, 2, 31, 8}, {1, 12, 20, 0}, {2, 8, 33, 25}, {1, 40, 60, 20}, {2, 99, 500, 1}} {
		if actual := exempt.measureLongestPart(c.shard, getSecond(c.start),
			getSecond(c.end)); actual != time.Duration(c.expected)*time.Second {
			t.Errorf("%+v: the longest part is %v", c, actual)
		}
	}
}

func TestOnlyStalledTimeIsDiscounted(t *testing.T) {
	exempt := exemptions{stalls: &stallLog{lastProbeTime: getSecond(0)}}
	for now := getSecond(0); !now.After(getSecond(30)); now = now.Add(stallProbeInterval) {
		if !now.After(getSecond(10)) || !now.Before(getSecond(13)) {
			exempt.stalls.recordProbe(now, 0)
		}
	}
	for _, c := range []struct {
		start, end, expected int64
	}{{1, 9, 8}, {6, 17, 8}, {11, 12, 0}, {12, 20, 7}, {28, 40, 2}} {
		if actual := exempt.measureLongestPart(0, getSecond(c.start),
			getSecond(c.end)); actual != time.Duration(c.expected)*time.Second {
			t.Errorf("%+v: the running time is %v", c, actual)
		}
	}
}

func TestLossNeedsBothAnAllowanceAndAReport(t *testing.T) {
	last := record.Position{Epoch: 2, Index: 50}
	lost := record.Position{Epoch: 2, Index: 51}
	policy := lossPolicy{
		reports: []status.LossReport{
			{Shard: 1, Epoch: 3, LastRevision: last.String()}, {Shard: 3, Epoch: 3, LastRevision: last.String()},
		},
	}
	policy.allowed.periods = []*exemption{{[]int{1, 2}, getSecond(10), getSecond(20)}}
	for name, c := range map[string]struct {
		shard       int
		position    record.Position
		second      int64
		isPermitted bool
	}{
		"reported and allowed":  {1, lost, 15, true},
		"not reported":          {2, lost, 15, false},
		"not allowed":           {3, lost, 15, false},
		"flush was overdue":     {1, lost, 9, false},
		"reported as recovered": {1, last, 15, false},
		"after the recovery":    {1, record.Position{Epoch: 3, Index: 52}, 15, false},
	} {
		if policy.permitsLoss(c.shard, c.position, getSecond(c.second)) != c.isPermitted {
			t.Errorf("%s: expected permitted = %t", name, c.isPermitted)
		}
	}
}

func TestPermittedLossHidesNoOtherDefect(t *testing.T) {
	first, kept, lost := record.Position{Epoch: 2, Index: 49}, record.Position{Epoch: 2,
		Index: 50}, record.Position{Epoch: 2, Index: 51}
	policy := lossPolicy{
		reports: []status.LossReport{{Shard: 1, Epoch: 3, LastRevision: kept.String(), Time: getSecond(20)}},
	}
	policy.allowed.periods = []*exemption{{[]int{1, 2}, getSecond(10), getSecond(31)}}
	newAttempts := func(second int64, revision record.Position) []history.Attempt {
		return []history.Attempt{
			{Call: getSecond(second), Return: getSecond(second).Add(time.Millisecond), Revision: revision},
		}
	}
	newWrite := func(second int64, revision record.Position) history.Operation {
		return history.Operation{
			ID: history.WriteID(revision.Index), Changes: []history.Change{{}}, Attempts: newAttempts(second, revision),
		}
	}
	newRead := func(second int64, revision record.Position) history.Operation {
		cells := [history.KeyCount]history.Cell{{Writer: history.WriteID(revision.Index), Revision: revision}}
		return history.Operation{Kind: history.KindGet, Cells: cells, Attempts: newAttempts(second, record.Position{})}
	}
	for name, c := range map[string]struct {
		shard   int
		read    history.Operation
		isValid bool
	}{
		"lost write is read before the recovery": {1, newRead(15, lost), true},
		"lost write is read from a stale owner":  {1, newRead(30, lost), false},
		"lost write returns":                     {1, newRead(25, lost), false},
		"stale read before the lost write":       {1, newRead(12, first), false},
		"recovered write is missing":             {1, newRead(25, first), false},
		"loss is not reported":                   {2, newRead(15, lost), false},
	} {
		operations := []history.Operation{
			newWrite(1, first), newWrite(11, kept), newWrite(14, lost), newRead(22, kept), c.read,
		}
		if _, err := policy.checkHistory(&history.Account{Shard: c.shard,
			Operations: operations}); (err == nil) != c.isValid {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}

func TestOverlappingFaultsExemptOnlyShardsThatNeedThem(t *testing.T) {
	shards := testcluster.Placement{
		{Owner: "a", Followers: []string{"b", "c"}, Witnesses: []string{"d", "e", "f"}},
		{Owner: "a", Followers: []string{"b", "c"}},
		{Owner: "a", Followers: []string{"c", "d"}},
		{Owner: "f", Followers: []string{"a", "d"}},
		{Owner: "c", Followers: []string{"a", "b"}},
	}
	waiting, unflushable := selectExempt(shards, map[impairment][]string{
		silencesNode: {"a", "b"}, blocksNodeFlushes: {"f"}, impairsNothing: {"c"},
	})
	if !slices.Equal(waiting, []int{1}) || !slices.Equal(unflushable, []int{0, 1, 3}) {
		t.Errorf("shards %v may wait and %v may flush late, expected [1] and [0 1 3]", waiting, unflushable)
	}
}

func TestFlushMonitorRejectsLateAndMissingFlushes(t *testing.T) {
	first, second := record.Position{Epoch: 1, Index: 7}, record.Position{Epoch: 2, Index: 8}
	ranges := listRanges([]logstream.ShardFragment{{Fragment: record.Fragment{Entries: []record.Entry{
		record.NewEntry(first, record.EntryStart, nil), record.NewEntry(second, record.EntryStart, nil),
	}}}})
	for name, c := range map[string]struct {
		position       record.Position
		second         int64
		violationCount int
	}{
		"in time":              {second, 96, 0},
		"late":                 {first, 94, 1},
		"replaced by an epoch": {record.Position{Epoch: 1, Index: 8}, 99, 1},
	} {
		monitor, r := newFlushMonitor("", ""), verdict.NewReporter(io.Discard)
		monitor.recordAcknowledgement(0, c.position, getSecond(c.second))
		monitor.addSegment(storedSegment{1, 0, ranges, getSecond(150)})
		monitor.addSegment(storedSegment{2, 0, ranges, getSecond(100)})
		monitor.settleShard(0, getSecond(200))
		monitor.checkAges(r, &exemptions{}, &lossPolicy{})
		if result := r.GetResult(); result.ViolationCount != c.violationCount {
			t.Errorf("%s: violations are %v, expected %d", name, result.Violations, c.violationCount)
		}
	}
}

func TestSegmentBeyondGapIsNotFlushed(t *testing.T) {
	position := record.Position{Epoch: 1, Index: 7}
	fragments := []logstream.ShardFragment{
		{Fragment: record.Fragment{Entries: []record.Entry{record.NewEntry(position, record.EntryStart, nil)}}},
	}
	for name, c := range map[string]struct {
		// gapEndSecond is 0 if the first slot stays free.
		gapEndSecond int64
		expected     []verdict.Class
	}{
		"filled in time": {104, nil}, "filled late": {106, []verdict.Class{verdict.Timing}},
		"never filled": {0, []verdict.Class{verdict.Safety}},
	} {
		monitor, r := newFlushMonitor("", ""), verdict.NewReporter(io.Discard)
		monitor.recordAcknowledgement(0, position, getSecond(100))
		monitor.addSegment(storedSegment{1, 1, listRanges(fragments), getSecond(101)})
		if c.gapEndSecond != 0 {
			monitor.addSegment(storedSegment{1, 0, nil, getSecond(c.gapEndSecond)})
		}
		monitor.settleShard(0, getSecond(200))
		monitor.checkAges(r, &exemptions{}, &lossPolicy{})
		if violations := r.GetResult().Violations; !slices.EqualFunc(violations, c.expected,
			func(v verdict.Violation, class verdict.Class) bool {
				return v.Class == class
			}) {
			t.Errorf("%s: violations are %v, expected the classes %v", name, violations, c.expected)
		}
	}
}

func TestRouteWithoutAnswerIsReported(t *testing.T) {
	account := &history.Account{}
	for route, code := range map[string]record.Code{workload.RouteGo: record.CodeOK,
		workload.RouteHTTP: record.CodeOutcomeUnknown} {
		for _, kind := range []history.Kind{history.KindWrite, history.KindList} {
			account.Operations = append(account.Operations, history.Operation{
				Kind: kind, Attempts: []history.Attempt{{Route: route, Code: code}},
			})
		}
	}
	a := &auditor{Reporter: verdict.NewReporter(io.Discard)}
	a.checkRoutes([]*history.Account{account}, []string{workload.RouteGo, workload.RouteHTTP})
	if violations := a.GetResult().Violations; len(violations) != 1 || !strings.Contains(violations[0].Text, `"http"`) {
		t.Errorf("violations are %v, expected one for the HTTP route", violations)
	}
}

func FuzzDecodeRecording(f *testing.F) {
	write := history.Operation{
		ID: 1, Changes: []history.Change{{Key: 1}},
		Attempts: []history.Attempt{{Call: getSecond(1), Return: getSecond(2)}},
	}
	var encoded bytes.Buffer
	recording := &Recording{
		ShardCount: 1, Part: dataset.Whole, Sequential: &sequential.Recording{},
		Accounts: []*history.Account{{Operations: []history.Operation{write}}},
	}
	if err := recording.encode(&encoded); err != nil {
		f.Fatal(err)
	}
	if _, err := decodeRecording(bytes.NewReader(encoded.Bytes())); err != nil {
		f.Fatal(err)
	}
	f.Add(encoded.Bytes())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if recording, err := decodeRecording(bytes.NewReader(data)); err == nil {
			for _, account := range recording.Accounts {
				_ = account.Check(time.Second) // Any verdict will do, but no panic.
			}
		}
	})
}
