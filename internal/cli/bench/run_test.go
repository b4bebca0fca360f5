package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

func newTestConfig() Config {
	return Config{
		Rate: 5000, Duration: 100 * time.Millisecond, AccountCount: 50, ZipfExponent: 0.99, ValueBytes: 100,
		ReadRatio: 2, ListRatio: 0.5, GeneratorCount: 2, Seed: 1, VerifyAll: true,
	}
}

func runTestLoad(t *testing.T, cluster *fakeCluster, config Config) Report {
	t.Helper()
	report, err := cluster.run(config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectClusterPasses(t *testing.T) {
	for _, keyCount := range []int{0, 7, 120} {
		config := newTestConfig()
		config.KeyCount, config.WatchNode = keyCount, "a"
		cluster := &fakeCluster{}
		report := runTestLoad(t, cluster, config)
		if report.Wrong+report.Refused+report.Unknown+report.Unverified != 0 || report.Gets == 0 || report.Lists == 0 {
			t.Errorf("keys=%d:\n%v", keyCount, report)
		}
		recordCount := 0
		for _, records := range cluster.records {
			recordCount += len(records)
		}
		if keyCount == 0 && (report.Verified != report.Acknowledged || int64(recordCount) != report.Acknowledged) ||
			keyCount > 0 && recordCount > keyCount {
			t.Errorf("keys=%d: %d records are stored:\n%v", keyCount, recordCount, report)
		}
		groups := report.WriteGroups
		if len(groups) != 3 ||
			groups[GroupOwned].Count+groups[GroupFollowed].Count+groups[GroupOther].Count != report.Acknowledged {
			t.Errorf("keys=%d: groups are %v, expected a partition of %d writes", keyCount, groups, report.Acknowledged)
		}
	}
}

func TestWrongAnswersAreCounted(t *testing.T) {
	cases := map[string]struct {
		keyCount  int
		readRatio float64
		intercept func(uint64) (bool, error)
	}{
		"lost write":      {0, 0, func(index uint64) (bool, error) { return index != 100, nil }},
		"lost overwrites": {5, 2, func(index uint64) (bool, error) { return index < 100, nil }},
		"applied refusal": {0, 0, func(index uint64) (bool, error) {
			if index == 100 {
				return true, client.ErrUnavailable
			}
			return true, nil
		}},
	}
	for name, c := range cases {
		config := newTestConfig()
		config.KeyCount, config.ReadRatio = c.keyCount, c.readRatio
		report := runTestLoad(t, &fakeCluster{interceptWrite: c.intercept}, config)
		if report.Wrong == 0 || len(report.Mismatches) == 0 {
			t.Errorf("%s was not detected:\n%v", name, report)
		}
	}
}

func TestOpenOutageAndInfiniteLatency(t *testing.T) {
	report := runTestLoad(t, &fakeCluster{
		interceptWrite: func(uint64) (bool, error) { return false, client.ErrBufferFull },
	}, newTestConfig())
	if report.Refused == 0 || report.Wrong != 0 || report.MaxOutage < 90 {
		t.Errorf("expected refusals and an outage of the whole run:\n%v", report)
	}
	encoded, err := json.Marshal(report)
	if err != nil || !strings.Contains(string(encoded), `"p50":null`) {
		t.Errorf("JSON is %s, %v; expected a null latency", encoded, err)
	}
}

func TestInFlightLimitBoundsStalledRequests(t *testing.T) {
	config := newTestConfig()
	config.Timeout, config.InFlightBytes = 2*config.Duration, int64(10*(config.ValueBytes+requestOverheadBytes))
	report := runTestLoad(t, &fakeCluster{isStalled: true}, config)
	if report.Unsent == 0 || report.Unsent != report.Refused ||
		report.Unknown < 10 || !math.IsInf(float64(report.Write.P50), 1) {
		t.Errorf("expected 10 pending writes and the rest unsent:\n%v", report)
	}
}

func TestSavedMeasurementsMerge(t *testing.T) {
	config := newTestConfig()
	config.RecordTimeline, config.HotAccountRate, config.HotAccountPeriod = true, 1000, 20*time.Millisecond
	config.HottestCount = 1
	report := runTestLoad(t, &fakeCluster{}, config)
	encoded, err := json.Marshal(report.Measurements)
	if err != nil {
		t.Fatal(err)
	}
	merged := NewMeasurements()
	for range 2 {
		decoded, err := ReadMeasurements(bytes.NewReader(encoded))
		if err != nil {
			t.Fatal(err)
		}
		merged.Merge(decoded)
	}
	// Rates are rounded to hundredths.
	const roundingError = 0.015
	total := merged.Summarize()
	if math.Abs(total.WritesPerSecond-2*report.WritesPerSecond) > roundingError ||
		total.Write.Max != report.Write.Max ||
		total.WriteGroups[GroupHot].Count != 2*report.WriteGroups[GroupHot].Count {
		t.Errorf("two copies of\n%vmerged into\n%v", report, total)
	}
	var timeline strings.Builder
	if err := merged.WriteTimeline(&timeline); err != nil || strings.Count(timeline.String(), "\n") < 2 {
		t.Errorf("timeline is %q, %v", timeline.String(), err)
	}
	longest := slices.Max(slices.Collect(maps.Values(merged.OrdinaryWaits)))
	expected := max(total.WriteGroups[GroupOrdinary].LongestWait, total.OrdinaryRead.LongestWait)
	if Milliseconds(longest.Microseconds())/1000 != expected ||
		!strings.Contains(timeline.String(), ",ordinary_max_ms\n") {
		t.Errorf("the longest ordinary wait is %v, expected %v ms, in the timeline %q",
			longest, expected, timeline.String())
	}
}

func TestMergedRunsCoverBothPeriods(t *testing.T) {
	for _, startSeconds := range [][2]int64{{100, 115}, {115, 100}} {
		merged := NewMeasurements()
		for _, seconds := range startSeconds {
			run := NewMeasurements()
			run.Start, run.Duration, run.Acknowledged = time.Unix(seconds, 0), 5*time.Second, 1000
			merged.Merge(run)
		}
		if rate := merged.Summarize().WritesPerSecond; rate != 100 || merged.Start.Unix() != 100 {
			t.Errorf("runs at %v s merged into %v writes/s from %v, expected 100 from 100 s",
				startSeconds, rate, merged.Start)
		}
	}
}

func TestRunThatCheckedTooLittleFails(t *testing.T) {
	for _, c := range []struct {
		counts                 Counts
		isExhaustive, isPassed bool
	}{
		{Counts{Verified: 5}, true, true},
		{Counts{Verified: 5, Unverified: 1}, false, true},
		{Counts{Verified: 5, Unverified: 1}, true, false},
		{Counts{Verified: 5, Wrong: 1}, false, false},
		{Counts{Refused: 5}, false, false},
	} {
		if err := (Report{Counts: c.counts}).CheckAnswers(c.isExhaustive); (err == nil) != c.isPassed {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestInvalidConfigIsRejected(t *testing.T) {
	config := newTestConfig()
	config.Rate, config.ListRatio = math.NaN(), 2
	_, err := Run(t.Context(), config)
	if err == nil || !strings.Contains(err.Error(), "rate is NaN") ||
		!strings.Contains(err.Error(), "list-ratio is 2") {
		t.Errorf("error is %v, expected both parameters", err)
	}
}

func FuzzReadMeasurements(f *testing.F) {
	seed := NewMeasurements()
	seed.Writes.Record(time.Millisecond, false)
	encoded, _ := json.Marshal(seed)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := ReadMeasurements(bytes.NewReader(data))
		if err != nil {
			return
		}
		merged := NewMeasurements()
		merged.Merge(decoded)
		if _, err := json.Marshal(merged.Summarize()); err != nil {
			t.Error(err)
		}
	})
}

type silentCluster struct{ statusSource }

func (silentCluster) GetShards(ctx context.Context) ([]status.Shard, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFirstRequestGetsConfiguredTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, err := runAgainst(t.Context(), &Config{Timeout: DefaultTimeout}, silentCluster{}, nil)
		if elapsed := time.Since(startTime); err == nil || elapsed != DefaultTimeout {
			t.Errorf("got the error %v after %v, expected one after %v", err, elapsed, DefaultTimeout)
		}
	})
}

// scriptedGetter fails each read with the next of its errors.
type scriptedGetter []error

func (g *scriptedGetter) GetAsync(_, _, _ string, _ time.Time, done func(client.Record, error)) {
	err := (*g)[0]
	*g = (*g)[1:]
	done(client.Record{}, err)
}

func TestRefusedReadBackIsRetriedUntilItsDeadline(t *testing.T) {
	for timeout, expected := range map[time.Duration]error{time.Hour: client.ErrNotFound, 0: client.ErrBufferFull} {
		getter := &scriptedGetter{client.ErrBufferFull, client.ErrBufferFull, client.ErrNotFound}
		results := make(chan error, 1)
		getWithRetries(getter, "a", "c", "k", time.Now().Add(timeout), func(_ client.Record, err error) {
			results <- err
		})
		if err := <-results; !errors.Is(err, expected) {
			t.Errorf("a timeout of %v gave %v, expected %v", timeout, err, expected)
		}
	}
}
