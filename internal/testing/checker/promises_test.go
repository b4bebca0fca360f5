package checker

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func TestLongErasureDeadline(t *testing.T) {
	longtest.Require(t)
	load := testLoad
	load.Sequential.DeleteAfter, load.Sequential.RollBackAfter = 8*time.Second, 3*time.Second
	result, err := Run(t.Context(), Config{
		Options: newTestOptions(t, 6), Load: load, Scenario: "erasure-deadline", Output: t.Output(),
		TrialCount: 1, Duration: time.Second, DiscountsStalls: true,
	})
	requirePass(t, result, err)
}

func TestUnreadDurableChangeNeedsHasMoreOrStalledShard(t *testing.T) {
	position := record.Position{Epoch: 1, Index: 5}
	withChange := client.ChangePage{Changes: []client.Change{{Revision: client.Revision(position.String())}}}
	for index, empty := range []client.ChangePage{{}, {HasMore: true}, {StalledShardCount: 1}} {
		r, judge := verdict.NewReporter(io.Discard), newCaughtUpChecker(make([]record.Position, 1))
		judge.checkPage(r, &withChange, false)
		judge.checkPage(r, &empty, true)
		judge.checkPage(r, &withChange, true)
		if violations := r.GetResult().Violations; (len(violations) > 0) != (index == 0) {
			t.Errorf("the page %+v gave the violations %v", empty, violations)
		}
	}
}

func TestStallThatClusterCausesIsNotDiscounted(t *testing.T) {
	for busyTime, expected := range map[time.Duration]time.Duration{
		0: 0, 4 * time.Second: 4 * time.Second, 11 * time.Second: 10 * time.Second,
	} {
		stalls := stallLog{lastProbeTime: getSecond(0)}
		stalls.recordProbe(getSecond(10), busyTime)
		if actual := stalls.measureRunningTime(getSecond(0), getSecond(10)); actual != expected {
			t.Errorf("with busyTime %v the running time is %v, expected %v", busyTime, actual, expected)
		}
	}
	meter, pids := cpuMeter{}, []int{os.Getpid()}
	if busyTime := meter.measureBusyTime(pids); busyTime <= 0 {
		t.Errorf("this process has the busy time %v, expected a positive one", busyTime)
	}
}

func TestReadOutageSpansGapOnlyIfNoShardAnswers(t *testing.T) {
	newList := func(shard int, second int64, code record.Code) *history.Account {
		return &history.Account{Shard: shard, Operations: []history.Operation{
			{Kind: history.KindList, Attempts: []history.Attempt{{Call: time.Unix(second, 0), Code: code}}},
		}}
	}
	for code, expected := range map[record.Code]time.Duration{
		record.CodeOK: time.Second, record.CodeUnavailable: 20 * time.Second,
	} {
		outages := findReadOutages([]*history.Account{
			newList(0, 0, record.CodeUnavailable), newList(0, 1, record.CodeUnavailable), newList(1, 10, code),
			newList(0, 20, record.CodeUnavailable),
		}, history.KindList)
		if outages[0].getDuration() != expected {
			t.Errorf("with %v from another shard the outages are %v, expected one of %v", code, outages, expected)
		}
	}
}
