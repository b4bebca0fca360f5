package main

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

const stepCount = 30

func getTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }

func getRevision(sequence int) record.Position {
	return record.Position{Epoch: 1, Index: uint64(sequence)}
}

// fixture is a correct recording of one account, with a write in each second.
type fixture struct {
	*recording
	*accountHistory
	faults []fault
}

func newFixture() *fixture {
	account := &accountHistory{Name: "alice", IsReplayed: true, RestoredRevision: record.Position{Epoch: 1 << 20, Index: 1}}
	for sequence := 1; sequence <= stepCount; sequence++ {
		written := entry{sequence, getRevision(sequence)}
		attempt := history.Attempt{Route: []string{workload.RouteGo, workload.RouteHTTP}[sequence%2], Call: getTime(sequence), Return: getTime(sequence), Revision: written.Revision}
		readAt := getTime(sequence).Add(time.Millisecond)
		account.Steps = append(account.Steps, step{Attempts: []history.Attempt{attempt, attempt}, Read: history.Attempt{Call: readAt, Return: readAt}, Observed: written})
		account.Stored = append(account.Stored, written)
	}
	account.Steps[5].Condition = getRevision(5)
	account.Emitted, account.Replayed, account.Restored = slices.Clone(account.Stored), slices.Clone(account.Stored), slices.Clone(account.Stored[:10])
	shard := client.ShardStatus{Owner: "n0", Followers: []string{"n1", "n2"}, Witnesses: []string{"n3", "n4", "n5"}}
	return &fixture{accountHistory: account, recording: &recording{
		Start: getTime(0), End: getTime(stepCount), BackupStart: getTime(12), Accounts: []*accountHistory{account},
		Placements: map[int][]placement{0: {{getTime(0), shard}}}, Erasures: []erasure{{DeletedAt: getTime(1), ErasedAt: getTime(5)}},
	}}
}

// reportLoss adds a loss after write lastSequence to the status and to the change stream.
func (f *fixture) reportLoss(lastSequence int) {
	revision := getRevision(lastSequence).String()
	f.LossReports = []status.LossReport{{Epoch: 2, LastRevision: revision, Time: f.End}}
	f.EmittedLosses = []client.Revision{client.Revision(revision)}
}

// loseWrites kills nodes at the end of the recording, and reports the loss of the last count writes.
func (f *fixture) loseWrites(count int, nodes ...string) {
	keptCount := stepCount - count
	f.Stored, f.Emitted, f.Replayed = f.Stored[:keptCount], f.Emitted[:keptCount], f.Replayed[:keptCount]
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
	repeated := entry{20, record.Position{Epoch: 2, Index: stepCount + 1}}
	f.Steps[19].Attempts[1] = history.Attempt{Call: getTime(stepCount + 1), Return: getTime(stepCount + 1), Revision: repeated.Revision}
	f.Stored = append(slices.Delete(f.Stored, 19, 20), repeated)
	f.Emitted, f.Replayed = f.Stored, f.Stored
	f.reportLoss(19)
	f.faults = []fault{{Start: getTime(20), End: getTime(21), SilentNodes: []string{"n0", "n1", "n2"}, LosesMemory: true}}
}

// addOutage ends the recording with an outage, in whose first 20 s nodes are silent.
func (f *fixture) addOutage(seconds int, nodes ...string) {
	f.faults, f.End = []fault{{Start: f.End, End: getTime(stepCount + 20), SilentNodes: nodes}}, getTime(stepCount+seconds)
}

func TestCheckReportsEachCorruption(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected promise
		corrupt  func(*fixture)
	}{
		{"intact", "", func(*fixture) {}},
		{"permitted loss", "", func(f *fixture) { f.loseWrites(2, "n0", "n1", "n2") }},
		{"repetition of a lost write", "", (*fixture).repeatLostWrite},
		{"permitted wait", "", func(f *fixture) { f.addOutage(25, "n0", "n1", "n2") }},
		{"loss with a survivor", promiseDurability, func(f *fixture) { f.loseWrites(2, "n0", "n1") }},
		{"loss after the flush deadline", promiseDurability, func(f *fixture) { f.loseWrites(7, "n0", "n1", "n2") }},
		{"loss without a report", promiseDurability, func(f *fixture) { f.loseWrites(2, "n0", "n1", "n2"); f.LossReports = nil }},
		{"loss in a pause", promiseDurability, func(f *fixture) { f.loseWrites(2, "n0", "n1", "n2"); f.faults[0].LosesMemory = false }},
		{"stale read", promiseOrder, func(f *fixture) { f.Steps[8].Observed = f.Stored[7] }},
		{"reused revision", promiseOrder, func(f *fixture) { f.Stored[8].Revision = f.Stored[7].Revision }},
		{"falling revision", promiseOrder, func(f *fixture) { f.Steps[8].Attempts[0].Revision = getRevision(7) }},
		{"partial batch", promiseAtomicity, func(f *fixture) { f.Steps[8].Observed.Sequence = foreignSequence }},
		{"ignored condition", promiseConditions, func(f *fixture) { f.Steps[5].Condition = getRevision(4) }},
		{"failure without a conflict", promiseConditions, func(f *fixture) {
			f.Steps[5].Attempts = []history.Attempt{{Code: record.CodeConditionFailed, Call: getTime(6), Return: getTime(6)}}
		}},
		{"retry applied twice", promiseRetries, func(f *fixture) { f.Steps[8].Attempts[1].Revision = getRevision(99) }},
		{"applied refusal", promiseRefusals, func(f *fixture) { f.Steps[8].Attempts = []history.Attempt{{Code: record.CodeBufferFull}} }},
		{"data_corrupt without damage", promiseErrors, func(f *fixture) { f.Steps[8].Read.Code = record.CodeDataCorrupt }},
		{"empty recording", promiseErrors, func(f *fixture) { f.Accounts = nil }},
		{"wait with a survivor", promiseFailover, func(f *fixture) { f.addOutage(16, "n0", "n1") }},
		{"wait beyond the fault", promiseFailover, func(f *fixture) { f.addOutage(36, "n0", "n1", "n2") }},
		{"missing change", promiseChanges, func(f *fixture) { f.Emitted = slices.Delete(f.Emitted, 3, 4) }},
		{"duplicate change", promiseChanges, func(f *fixture) { f.Emitted = slices.Insert(f.Emitted, 3, f.Emitted[3]) }},
		{"reordered replay", promiseChanges, func(f *fixture) { slices.Reverse(f.Replayed[3:5]) }},
		{"change of a lost write", promiseChanges, func(f *fixture) { f.loseWrites(2, "n0", "n1", "n2"); f.Emitted = f.Emitted[:stepCount] }},
		{"loss missing from the changes", promiseChanges, func(f *fixture) { f.reportLoss(stepCount); f.EmittedLosses = nil }},
		{"loss only in the changes", promiseChanges, func(f *fixture) { f.reportLoss(stepCount); f.LossReports = nil }},
		{"unfinished erasure", promiseErasure, func(f *fixture) { f.Erasures[0].ErasedAt = time.Time{} }},
		{"wrong rollback", promiseRollback, func(f *fixture) { f.Comparisons = []comparison{{promiseRollback, "state", "bad", "good"}} }},
		{"short backup", promiseRestore, func(f *fixture) { f.Restored = f.Restored[:5] }},
		{"gap in a backup", promiseRestore, func(f *fixture) { f.Restored = slices.Delete(f.Restored, 8, 9) }},
		{"revision reused after a restore", promiseRestore, func(f *fixture) { f.RestoredRevision = getRevision(11) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.corrupt(f)
			violations := checkRecording(f.recording, f.faults, 10*time.Second).Violations
			if test.expected == "" && len(violations) > 0 || test.expected != "" && len(violations[test.expected]) == 0 {
				t.Errorf("the violations are %v, expected %q", violations, test.expected)
			}
		})
	}
}

func TestLongestOutageListsItsRequests(t *testing.T) {
	f := newFixture()
	f.addOutage(10)
	expected := []string{f.Steps[stepCount-1].Read.String() + " (read)"}
	if actual := checkRecording(f.recording, nil, time.Minute).Outages["none"].Requests; !slices.Equal(actual, expected) {
		t.Errorf("the requests are %q, expected %q", actual, expected)
	}
}

func TestParsersRejectPartialBatches(t *testing.T) {
	revision := client.Revision(getRevision(1).String())
	newRegister := func(key, value string) client.Record {
		return client.Record{Key: key, Value: []byte(value), Revision: revision}
	}
	for _, test := range []struct {
		expected int
		records  []client.Record
	}{
		{2, []client.Record{newRegister("a", "2 alice"), newRegister("b", "2 alice")}},
		{3, []client.Record{newRegister("a", "3 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "2 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "3 alice"), newRegister("b", "2 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "3 bob")}},
	} {
		if actual := parseRecords("alice", registerCollection, test.records).Sequence; actual != test.expected {
			t.Errorf("the sequence of %v is %d, expected %d", test.records, actual, test.expected)
		}
	}
	for operationCount, expected := range []int{foreignSequence, foreignSequence, foreignSequence, 2} {
		change := client.Change{Account: "alice", Revision: revision, Operations: buildOperations("alice", 2)[:operationCount]}
		if actual := parseChange(&change).Sequence; actual != expected {
			t.Errorf("the sequence of a change with %d operations is %d, expected %d", operationCount, actual, expected)
		}
	}
}
