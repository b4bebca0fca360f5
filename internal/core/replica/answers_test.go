package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func (f *fixture) setStates(state clustermap.MemberState, processes ...clustermap.Incarnation) {
	f.changeMap(func(m *clustermap.Map) {
		for _, process := range processes {
			m.FindMember(process).State = state
		}
	})
}

// runFor runs timers and tasks for duration.
func (f *fixture) runFor(duration time.Duration) {
	const tickInterval = 50 * time.Millisecond
	for range duration / tickInterval {
		f.advance(tickInterval)
		f.executor.RunTasks()
	}
}

func (f *fixture) readStoredAnswers() []recovery.StoredAnswer {
	f.Helper()
	object, err := f.host.Bucket.Get(f.Context(), logstream.GetAnswersKey(self), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	answers, err := recovery.DecodeAnswers(self, object.Data)
	if err != nil {
		f.Fatal(err)
	}
	return answers
}

func TestStoredAnswerFollowsFlushAndStaysUntilSuperseded(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newFragment(at(0, 0), 1, 1), at(0, 0))
	f.beginEpoch(processes{2, 3, 4}, processes{1, 5, 6})
	f.receiveHedge(at(1, 2), newFragment(at(1, 2), 2))
	f.beginEpoch(processes{3, 4, 5}, processes{})
	f.executor.RunTasks()
	if f.readStoredAnswers() != nil {
		t.Fatal("a process that is up has stored answers")
	}
	f.setStates(clustermap.Down, self)
	f.executor.RunTasks()
	answers := f.readStoredAnswers()
	if len(answers) != 1 || answers[0].Epoch != 3 || answers[0].End != at(1, 2) ||
		len(answers[0].Fragments) != 1 || answers[0].Fragments[0].End() != at(2, 3) {
		t.Fatalf("got the answers %+v, expected the log and the witness fragment for epoch 3", answers)
	}
	contents, err := logstream.Stream{Client: f.host.Bucket, ID: self}.Read(f.Context(),
		&logstream.Request{Shards: []record.ShardID{0}, Window: &logstream.Window{}})
	if log := contents.Logs[0]; err != nil || log == nil || log.End != at(1, 2) {
		t.Errorf("the stream holds %+v with the error %v, expected the log without the witness fragment", log, err)
	}
	for durableEpoch, expectedCount := range []int{1, 1, 1, 0} {
		f.changeMap(func(m *clustermap.Map) { m.Shards[0].DurableEpoch = record.Epoch(durableEpoch) })
		f.runFor(time.Second)
		if len(f.readStoredAnswers()) != expectedCount || f.host.Stats.BucketAnswerCount != 1 {
			t.Errorf("durable epoch %d: expected %d answers from one PUT", durableEpoch, expectedCount)
		}
	}
	if err := f.host.Bucket.Create(f.Context(), logstream.GetAnswersKey(self),
		recovery.EncodeAnswers(self, answers)); err != nil {
		t.Fatal(err)
	}
	f.runFor(logstream.SweepInterval)
	if f.readStoredAnswers() != nil {
		t.Error("the answers of a late PUT stay past SweepInterval")
	}
}

func TestStoredAnswerCountsOnlyForItsWriterAndEarlierEpochs(t *testing.T) {
	for name, test := range map[string]struct {
		writer     clustermap.Incarnation
		epoch      record.Epoch
		isAccepted bool
	}{
		"current": {2, 3, true}, "of the epoch in question": {2, 2, false}, "of a later epoch": {2, 4, false},
		"of another process": {3, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, processes{2, 3, 4}, processes{})
			f.beginEpoch(processes{2, 3, 4}, processes{})
			f.setStates(clustermap.Down, 2, 3, 4)
			data := recovery.EncodeAnswers(test.writer, []recovery.StoredAnswer{
				{LogAnswer: &protocol.LogAnswer{Header: protocol.Header{Epoch: test.epoch}}},
			})
			if err := f.host.Bucket.Create(f.Context(), logstream.GetAnswersKey(2), data); err != nil {
				t.Fatal(err)
			}
			f.beginEpoch(processes{1, 5, 6}, processes{})
			f.runFor(time.Second)
			if (f.host.shards[0].owner != nil) != test.isAccepted {
				t.Errorf("got the report %+v, expected a start: %t", f.host.ListShardReports()[0], test.isAccepted)
			}
		})
	}
}

func TestRunningWitnessStoresOverdueEntriesOfFailedOwner(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"the owner returns": func(f *fixture) { f.setStates(clustermap.Up, 2) },
		"the epoch is superseded": func(f *fixture) {
			f.beginEpoch(processes{4, 5, 6}, processes{1})
			f.changeMap(func(m *clustermap.Map) { m.Shards[0].DurableEpoch = 2 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, processes{2, 3, 4}, processes{1})
			f.receiveHedge(at(0, 0), newFragment(at(0, 0), 1))
			f.setStates(clustermap.Down, 2, 3)
			f.runFor(time.Second)
			if f.readStoredAnswers() != nil {
				t.Fatal("the witness has stored answers within the time of a normal failover")
			}
			f.runFor(logstream.FlushDeadline - time.Second)
			if err := recovery.PruneAnswers(f.Context(), f.host.Bucket, self, f.current); err != nil {
				t.Fatal(err)
			}
			// The witness still takes part in epoch 1, so its answer must not cover that.
			answers := recovery.StoredAnswers(f.readStoredAnswers())
			if !answers.HoldsEntries(0, at(1, 1)) || answers[0].Epoch != 1 || f.host.Stats.BucketAnswerCount != 1 {
				t.Fatalf("got the answers %+v, expected one for epoch 1 with the entry, from one PUT", answers)
			}
			endWait(f)
			f.runFor(time.Second)
			if f.readStoredAnswers() != nil {
				t.Error("the answers stay although no shard waits")
			}
		})
	}
}

func TestPruneWithStaleMapKeepsOverdueEntries(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1})
	f.changeMap(func(m *clustermap.Map) { m.Shards[0].DurableEpoch = 1 })
	stale, stored := f.current, clustermap.Stored{}
	f.receiveHedge(at(0, 0), newFragment(at(0, 0), 1))
	f.setStates(clustermap.Down, 2, 3)
	f.runFor(logstream.FlushDeadline)
	for _, ownerState := range []clustermap.MemberState{clustermap.Down, clustermap.Up} {
		latest := f.current.Clone()
		latest.FindMember(2).State = ownerState
		var err error
		if stored, err = clustermap.Swap(f.Context(), f.host.Bucket, latest, stored.ETag); err == nil {
			err = recovery.PruneAnswers(f.Context(), f.host.Bucket, self, stale)
		}
		hasEntry := recovery.StoredAnswers(f.readStoredAnswers()).HoldsEntries(0, at(1, 1))
		if err != nil || hasEntry != (ownerState == clustermap.Down) {
			t.Fatalf("with an owner that is %v, hasEntry = %t and the error is %v", ownerState, hasEntry, err)
		}
	}
}

// A durable entry may have been erased since.
func TestRunningWitnessStoresNoDurableEntry(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1})
	f.receiveHedge(at(0, 0), newFragment(at(0, 0), 1))
	f.receive(2, wire.FrameDurablePoints, protocol.DurablePoint{Position: at(1, 1)})
	f.setStates(clustermap.Down, 2, 3)
	f.runFor(logstream.FlushDeadline)
	if answers := f.readStoredAnswers(); answers != nil {
		t.Errorf("got the answers %+v, expected none", answers)
	}
}

func TestFinalAnswerOfWitnessOfRecoveringEpochCounts(t *testing.T) {
	f := newFixture(t, processes{2, 3, 1}, processes{4})
	f.setStates(clustermap.Down, 2, 3)
	data := recovery.EncodeAnswers(4, []recovery.StoredAnswer{
		{LogAnswer: &protocol.LogAnswer{Header: protocol.Header{Epoch: 3}}},
	})
	if err := f.host.Bucket.Create(f.Context(), logstream.GetAnswersKey(4), data); err != nil {
		t.Fatal(err)
	}
	f.beginEpoch(processes{1, 5, 6}, processes{4})
	for _, state := range []clustermap.MemberState{clustermap.Down, clustermap.Dead} {
		f.setStates(state, 4)
		f.runFor(time.Second)
		if hasStarted := f.host.shards[0].owner != nil; hasStarted != (state == clustermap.Dead) {
			t.Errorf("with a witness that is %v, hasStarted is %t", state, hasStarted)
		}
	}
}
