package checker

import (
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
	"github.com/wuhollow/qshard/internal/testing/guarantee"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const stepCount = 30

func getTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }

func getRevision(sequence int) record.Position {
	return record.Position{Epoch: 1, Index: uint64(sequence)}
}

// fixture is a correct recording of one account, with a write in each second.
type fixture struct {
	*sequential.Recording
	*sequential.Account
	faults        []fault
	LossReports   []status.LossReport
	EmittedLosses []string
	segments      []storedSegment
	histories     []*history.Account
}

func newFixture() *fixture {
	account := &sequential.Account{
		Name: "alice", IsReplayed: true, RestoredRevision: record.Position{Epoch: 1 << 20, Index: 1},
	}
	var segments []storedSegment
	for sequence := 1; sequence <= stepCount; sequence++ {
		written := sequential.Entry{Sequence: sequence, Revision: getRevision(sequence)}
		attempt := history.Attempt{
			Route: []string{workload.RouteGo, workload.RouteHTTP}[sequence%2], Call: getTime(sequence),
			Return: getTime(sequence), Revision: written.Revision,
		}
		readAt := getTime(sequence).Add(time.Millisecond)
		account.Steps = append(account.Steps, sequential.Step{
			Attempts: []history.Attempt{attempt, attempt}, Read: history.Attempt{Call: readAt, Return: readAt},
			Observed: written,
		})
		account.Stored = append(account.Stored, written)
		segments = append(segments, storedSegment{
			Sequence: logstream.Sequence(sequence - 1), Ranges: []entryRange{{0, written.Revision, written.Revision}},
			CommitTime: getTime(sequence + 1),
		})
	}
	account.Steps[5].Condition = getRevision(5)
	account.Emitted, account.Replayed = slices.Clone(account.Stored), slices.Clone(account.Stored)
	account.Restored = slices.Clone(account.Stored[:10])
	return &fixture{Account: account, segments: segments, Recording: &sequential.Recording{
		Start: getTime(0), End: getTime(stepCount), Accounts: []*sequential.Account{account},
		Erasures: []sequential.Erasure{{DeletedAt: getTime(1), ErasedAt: getTime(5)}},
	}}
}

func (f *fixture) check(t *testing.T) verdict.Result {
	shard := status.Shard{Owner: "n0", Followers: []string{"n1", "n2"}, Witnesses: []string{"n3", "n4", "n5"}}
	recording := &Recording{
		Routes: []string{workload.RouteGo, workload.RouteHTTP}, Sequential: f.Recording,
		Placements: placementLog{0: {{getTime(0), shard}}}, Changes: &changeMonitor{}, Accounts: f.histories,
	}
	a := &auditor{
		Reporter: verdict.NewReporter(io.Discard), allowances: &allowances{losses: lossPolicy{reports: f.LossReports}},
		maxOutage: guarantee.FailoverDeadline, erasureDeadline: 10 * time.Second, storedLog: newFlushMonitor("", ""),
		directory: t.TempDir(),
	}
	a.addFaults(f.faults, recording.Placements)
	a.checkEmittedLosses(changeLog{{Losses: f.EmittedLosses}}, []int{0}, f.LossReports)
	a.checkSequential(recording)
	a.checkRefusals(recording)
	a.checkHistories(f.histories)
	for _, segment := range f.segments {
		a.storedLog.addSegment(segment)
	}
	a.checkFlushes(f.Recording)
	f.CheckRestored(a.Reporter, getTime(12))
	return a.GetResult()
}

// reportLoss adds a loss after write lastSequence to the status and to the change stream.
func (f *fixture) reportLoss(lastSequence int) {
	revision := getRevision(lastSequence).String()
	f.LossReports = []status.LossReport{{Epoch: 2, LastRevision: revision, Time: f.End}}
	f.EmittedLosses = []string{revision}
}

// loseWrites kills nodes at the end of the recording, and reports the loss of the last count writes.
func (f *fixture) loseWrites(count int, nodes ...string) {
	keptCount := stepCount - count
	f.Stored, f.Emitted, f.Replayed = f.Stored[:keptCount], f.Emitted[:keptCount], f.Replayed[:keptCount]
	f.segments = f.segments[:keptCount]
	f.reportLoss(keptCount)
	f.faults = []fault{{Start: f.End, End: f.End.Add(time.Second), SilentNodes: nodes, LosesMemory: true}}
}

// repeatLostWrite loses write 20, whose repetition applies it again after all others.
func (f *fixture) repeatLostWrite() {
	for index := 20; index < stepCount; index++ {
		s := &f.Steps[index]
		f.Stored[index].Revision.Epoch = 2
		s.Attempts, s.Observed = s.Attempts[:1], f.Stored[index]
		s.Attempts[0].Revision = s.Observed.Revision
	}
	repeated := sequential.Entry{Sequence: 20, Revision: record.Position{Epoch: 2, Index: stepCount + 1}}
	f.Steps[19].Attempts[1] = history.Attempt{
		Call: getTime(stepCount + 1), Return: getTime(stepCount + 1), Revision: repeated.Revision,
	}
	f.Stored = append(slices.Delete(f.Stored, 19, 20), repeated)
	f.Emitted, f.Replayed = f.Stored, f.Stored
	f.segments[19].Ranges = nil
	f.segments = append(f.segments, storedSegment{Sequence: stepCount, CommitTime: getTime(stepCount + 2)})
	for index, stored := range f.Stored[19:] {
		f.segments[20+index].Ranges = []entryRange{{0, stored.Revision, stored.Revision}}
	}
	f.reportLoss(19)
	f.faults = []fault{
		{Start: getTime(20), End: getTime(21), SilentNodes: []string{"n0", "n1", "n2"}, LosesMemory: true},
	}
}

// addOutage ends the recording with an outage, in whose first 20 s nodes are silent.
func (f *fixture) addOutage(seconds int, nodes ...string) {
	f.faults = []fault{{Start: f.End, End: getTime(stepCount + 20), SilentNodes: nodes}}
	f.End = getTime(stepCount + seconds)
}

// addIsolatedReply records a reply with code from a node that reaches no peer.
func (f *fixture) addIsolatedReply(code record.Code) {
	f.faults = []fault{{Start: getTime(1), End: getTime(9), IsolatedNodes: []string{"n0"}}}
	attempt := history.Attempt{Route: workload.NameDirectRoute("n0"), Call: getTime(2), Return: getTime(3), Code: code}
	f.histories = []*history.Account{{Operations: []history.Operation{{Attempts: []history.Attempt{attempt}}}}}
}

// addUnknownWrites records two acknowledged puts, count writes with an unknown outcome across a power cut, of which
// one deletes the second put, and a final list that finds only the cell found.
func (f *fixture) addUnknownWrites(count int, found history.Cell) {
	f.loseWrites(2, "n0", "n1", "n2")
	account := &history.Account{Name: "bob"}
	addWrite := func(change history.Change, attempt history.Attempt) {
		account.Operations = append(account.Operations, history.Operation{
			ID: history.WriteID(len(account.Operations) + 1), Changes: []history.Change{change},
			Attempts: []history.Attempt{attempt},
		})
	}
	addWrite(history.Change{Key: 0}, history.Attempt{Call: getTime(1), Return: getTime(1), Revision: getRevision(1)})
	addWrite(history.Change{Key: 1}, history.Attempt{Call: getTime(2), Return: getTime(2), Revision: getRevision(2)})
	for index := range count {
		attempt := history.Attempt{Call: f.End, Return: getTime(stepCount + 1), Code: record.CodeOutcomeUnknown}
		addWrite(history.Change{Key: (index + 1) % history.KeyCount, Delete: index == 0}, attempt)
	}
	account.Operations = append(account.Operations, history.Operation{
		Kind: history.KindList, Cells: [history.KeyCount]history.Cell{found},
		Attempts: []history.Attempt{{Call: getTime(stepCount + 9), Return: getTime(stepCount + 9)}},
	})
	f.histories = []*history.Account{account}
}

func TestCheckReportsEachCorruption(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected string
		corrupt  func(*fixture)
	}{
		{"intact", "", func(*fixture) {}},
		{"permitted loss", "", func(f *fixture) { f.loseWrites(2, "n0", "n1", "n2") }},
		{"repetition of a lost write", "", (*fixture).repeatLostWrite},
		{"permitted wait", "", func(f *fixture) { f.addOutage(25, "n0", "n1", "n2") }},
		{"loss with a survivor", "durability", func(f *fixture) { f.loseWrites(2, "n0", "n1") }},
		{"loss after the flush deadline", "durability", func(f *fixture) { f.loseWrites(7, "n0", "n1", "n2") }},
		{"loss without a report", "durability", func(f *fixture) {
			f.loseWrites(2, "n0", "n1", "n2")
			f.LossReports = nil
		}},
		{"loss in a pause", "durability", func(f *fixture) {
			f.loseWrites(2, "n0", "n1", "n2")
			f.faults[0].LosesMemory = false
		}},
		{"loss of a flushed write", "durability", func(f *fixture) {
			f.loseWrites(2, "n0", "n1", "n2")
			f.segments = f.segments[:stepCount]
		}},
		{"late flush", "a write stayed unflushed", func(f *fixture) { f.segments[8].CommitTime = getTime(15) }},
		{"late flush in an outage of the bucket", "", func(f *fixture) {
			f.segments[8].CommitTime = getTime(15)
			f.faults = []fault{{Start: getTime(9), End: getTime(14), IsBucketDown: true}}
		}},
		{"acknowledgement without a bucket", "refusals", func(f *fixture) {
			f.faults = []fault{{Start: getTime(9), End: getTime(16), IsBucketDown: true}}
		}},
		{"refusal by an isolated node", "", func(f *fixture) { f.addIsolatedReply(record.CodeUnavailable) }},
		{"answer of an isolated node", "refusals", func(f *fixture) { f.addIsolatedReply(record.CodeOK) }},
		{"many unknown writes across a power cut", "", func(f *fixture) {
			f.addUnknownWrites(40, history.Cell{Writer: 1, Revision: getRevision(1)})
		}},
		{"old write lost among unknown writes", "account bob of shard 0: no order", func(f *fixture) {
			f.addUnknownWrites(8, history.Cell{})
		}},
		{"stale read", "order", func(f *fixture) { f.Steps[8].Observed = f.Stored[7] }},
		{"reused revision", "order", func(f *fixture) { f.Stored[8].Revision = f.Stored[7].Revision }},
		{"falling revision", "order", func(f *fixture) { f.Steps[8].Attempts[0].Revision = getRevision(7) }},
		{"partial batch", "atomicity", func(f *fixture) { f.Steps[8].Observed.Sequence = -1 }},
		{"ignored condition", "conditions", func(f *fixture) { f.Steps[5].Condition = getRevision(4) }},
		{"failure without a conflict", "conditions", func(f *fixture) {
			f.Steps[5].Attempts = []history.Attempt{
				{Code: record.CodeConditionFailed, Call: getTime(6), Return: getTime(6)},
			}
		}},
		{"retry applied twice", "retries", func(f *fixture) { f.Steps[8].Attempts[1].Revision = getRevision(99) }},
		{"applied refusal", "refusals", func(f *fixture) {
			f.Steps[8].Attempts = []history.Attempt{{Code: record.CodeBufferFull}}
		}},
		{"data_corrupt without damage", "errors", func(f *fixture) { f.Steps[8].Read.Code = record.CodeDataCorrupt }},
		{"empty recording", "errors", func(f *fixture) { f.Accounts = nil }},
		{"wait with a survivor", "failover", func(f *fixture) { f.addOutage(16, "n0", "n1") }},
		{"wait beyond the fault", "failover", func(f *fixture) { f.addOutage(36, "n0", "n1", "n2") }},
		{"missing change", "changes", func(f *fixture) { f.Emitted = slices.Delete(f.Emitted, 3, 4) }},
		{"duplicate change", "changes", func(f *fixture) { f.Emitted = slices.Insert(f.Emitted, 3, f.Emitted[3]) }},
		{"reordered replay", "changes", func(f *fixture) { slices.Reverse(f.Replayed[3:5]) }},
		{"change of a lost write", "changes", func(f *fixture) {
			f.loseWrites(2, "n0", "n1", "n2")
			f.Emitted = f.Emitted[:stepCount]
		}},
		{"loss missing from the changes", "changes", func(f *fixture) {
			f.reportLoss(stepCount)
			f.EmittedLosses = nil
		}},
		{"loss only in the changes", "changes", func(f *fixture) { f.reportLoss(stepCount); f.LossReports = nil }},
		{"unfinished erasure", "erasure", func(f *fixture) { f.Erasures[0].ErasedAt = time.Time{} }},
		{"short backup", "restore", func(f *fixture) { f.Restored = f.Restored[:5] }},
		{"gap in a backup", "restore", func(f *fixture) { f.Restored = slices.Delete(f.Restored, 8, 9) }},
		{"revision reused after a restore", "restore", func(f *fixture) { f.RestoredRevision = getRevision(11) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.corrupt(f)
			violations := f.check(t).Violations
			isExpected := func(v verdict.Violation) bool { return strings.HasPrefix(v.Text, test.expected) }
			if slices.ContainsFunc(violations, isExpected) != (test.expected != "") {
				t.Errorf("the violations are %v, expected %q", violations, test.expected)
			}
		})
	}
}

func TestLongestOutageListsItsRequests(t *testing.T) {
	f := newFixture()
	f.addOutage(10)
	expected := "; requests: 08:00:30.001 read via : ok)"
	stats := f.check(t).Measurements
	if !slices.ContainsFunc(stats, func(measurement verdict.Measurement) bool {
		return strings.HasPrefix(measurement.Value, "10s") && strings.HasSuffix(measurement.Value, expected)
	}) {
		t.Errorf("the measurements are %q, expected an outage of 10 s that ends with %q", stats, expected)
	}
}
