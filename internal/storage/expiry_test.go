package storage_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// expiryLog appends to the fixture's log, and counts the deletes.
type expiryLog struct {
	*fixture
	// maxDeleteCount, unless 0, refuses further deletes.
	deleteCount, maxDeleteCount int
	refusal                     *record.Error
	isSweepBlocked              bool
}

func (l *expiryLog) HasCapacityForSweep() bool { return !l.isSweepBlocked }

func (l *expiryLog) GetExpiryPosition() record.Position {
	return record.Position{Epoch: l.epoch, Index: uint64(len(l.log)) + 1}
}

func (l *expiryLog) AppendExpiry(write *record.Write) *record.Error {
	if l.maxDeleteCount != 0 && l.deleteCount >= l.maxDeleteCount {
		return record.Errorf(record.CodeUnavailable, "the account has used its share of the buffer")
	}
	if l.refusal == nil {
		l.appendEntry(record.EntryWrite, write.Encoded)
		l.deleteCount += write.OperationCount
	}
	return l.refusal
}

func newExpiryLog(t *testing.T) *expiryLog {
	l := &expiryLog{fixture: newFixture(t, 1, storage.Config{})}
	l.shard.SetExpiryLog(l)
	return l
}

// putExpiring writes count records, of which those that isExpiring selects expire after expiresIn.
func (l *expiryLog) putExpiring(account string, count int, expiresIn time.Duration, isExpiring func(int) bool) {
	var puts []record.Operation
	for index := range count {
		puts = append(puts, newPut(fmt.Sprintf("%05d", index), nil))
		if isExpiring == nil || isExpiring(index) {
			puts[index].ExpiresAtMs = l.getWallTimeMs() + expiresIn.Milliseconds()
		}
	}
	l.writeResolved([]byte(account), puts)
}

// writeResolved appends puts as an owner has resolved them.
func (l *expiryLog) writeResolved(account []byte, puts []record.Operation) {
	header := record.WriteHeader{
		ID: newRequestID(l.getWallTimeMs(), l.random), Account: account, OperationCount: len(puts),
	}
	encoded := record.AppendWriteHeader(nil, &header)
	for index := range puts {
		encoded = record.AppendOperation(encoded, &puts[index])
	}
	l.appendEntry(record.EntryWrite, encoded)
}

func TestUnconfirmedOrPausedClockDeletesNothing(t *testing.T) {
	l := newExpiryLog(t)
	l.putExpiring("alice", 1, time.Second, nil)
	l.write("alice", newPut("permanent", nil))
	check := newPut("00000", nil)
	check.IfAbsent = true
	for _, test := range []struct {
		flag     *bool
		expected record.Code
	}{{&l.owner.engine.IsTimeUnconfirmed, record.CodeUnavailable}, {&l.owner.engine.IsExpiryPaused, record.CodeOK}} {
		*test.flag = true
		l.advance(5 * time.Second)
		_, failure := l.read(newGet("alice", "00000"))
		expectCode(t, failure, test.expected)
		_, failure = l.read(newGet("alice", "permanent"))
		expectCode(t, failure, record.CodeOK)
		if l.evaluate(l.newWrite("alice", check)).Kind == evaluation.VerdictAccept || l.deleteCount > 0 {
			t.Errorf("the record has expired, with %d deletes", l.deleteCount)
		}
		*test.flag = false
	}
	verdict := l.evaluate(l.newWrite("alice", check))
	if verdict.Kind != evaluation.VerdictAccept || l.deleteCount != 1 {
		t.Errorf("if_absent gave %+v after %d deletes, expected a success after one", verdict, l.deleteCount)
	}
}

// countExportedRows exports "alice", and calls afterPage after each page.
func (l *expiryLog) countExportedRows(afterPage func()) (rowCount int) {
	l.tb.Helper()
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1000}
	var revision record.Position
	for hasMore := true; hasMore; afterPage() {
		page, failure := l.read(query)
		expectCode(l.tb, failure, record.CodeOK)
		if revision = cmp.Or(revision, page.Revision); page.Revision != revision {
			l.tb.Fatalf("a later page has the revision %v, expected %v", page.Revision, revision)
		}
		last := page.Rows[len(page.Rows)-1]
		query.Collection, query.Key, query.Snapshot = last.Collection, last.Key, page.Snapshot
		rowCount, hasMore = rowCount+len(page.Rows), page.HasMore
	}
	return rowCount
}

func TestExportLogsDeletesOfAllRecordsThatItOmits(t *testing.T) {
	l := newExpiryLog(t)
	// The first page has none of them, and the second more than one error can name.
	l.putExpiring("alice", 6000, time.Minute, func(index int) bool { return index > 1000 && index%4 != 0 })
	l.checkpoint()
	l.isSweepBlocked = true
	l.advance(time.Minute)
	if rowCount := l.countExportedRows(func() {}); rowCount != 2250 || l.deleteCount != 3750 {
		t.Errorf("the export has %d records after %d deletes, expected 2250 and 3750", rowCount, l.deleteCount)
	}
}

// A worker gives a page to equal reads of the same log only until then.
func TestDetachedReadKnowsWhenItsPageExpires(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 3, time.Second, func(index int) bool { return index == 1 })
	var early, late reads.DetachedRead
	query := record.Query{Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: 3}
	l.detachRead(&early, &query)
	l.advance(time.Second)
	l.detachRead(&late, &query)
	source := l.owner.engine.NewSource()
	_, err := runDetached(&early, source, &query, make([]byte, 0, 1<<10))
	if expiryMs := source.GetFirstExpiryMs(); err != nil || early.HasReached(expiryMs) || !late.HasReached(expiryMs) {
		t.Errorf("the read gave the error %v and the expiry %d, which only the later one must reach", err, expiryMs)
	}
}

func TestSweepOutlastsRefusalsAndTakeover(t *testing.T) {
	l := newExpiryLog(t)
	const accountCount, recordCount = 4, 5000
	for account := range accountCount {
		l.putExpiring(fmt.Sprint(account), recordCount, time.Duration(max(1, account))*time.Hour, nil)
	}
	l.checkpoint()
	l.putExpiring("recent", 10, time.Second, nil)
	l.refusal = record.Errorf(record.CodeUnavailable, "the buffer is full")
	l.advance(3 * time.Second)
	_, failure := l.read(newGet("recent", "00000"))
	expectCode(t, failure, record.CodeUnavailable)
	l.refusal = nil
	l.advance(2 * time.Second)
	if l.deleteCount != 10 {
		t.Fatalf("the sweep has deleted %d records, expected the 10 recent ones", l.deleteCount)
	}
	for step, expected := range []int{10 + 2*recordCount, 10 + 3*recordCount, 10 + 4*recordCount} {
		if step == 2 {
			l.takeOver()
			l.shard.SetExpiryLog(l)
		}
		l.advance(time.Hour + time.Minute)
		if l.deleteCount != expected {
			t.Fatalf("the sweep has deleted %d records, expected %d", l.deleteCount, expected)
		}
	}
}

// Commit times follow the owner's own clock while that is within a second of the cluster's.
func TestOwnClockDecidesNoExpiry(t *testing.T) {
	l := &expiryLog{}
	offset := 900 * time.Millisecond
	l.fixture = newFixture(t, 1, storage.Config{GetWallTimeUs: func() int64 {
		if l.fixture == nil {
			return startTimeMs * 1000
		}
		return l.getWallTimeMs()*1000 + offset.Microseconds()
	}})
	l.shard.SetExpiryLog(l)
	expiresAtMs := l.getWallTimeMs() + 5000
	l.putExpiring("alice", 1, 5*time.Second, nil)
	l.advance(4500 * time.Millisecond)
	_, failure := l.read(newGet("alice", "00000"))
	expectCode(t, failure, record.CodeOK)

	offset = -offset
	l.advance(500 * time.Millisecond)
	_, failure = l.read(newGet("alice", "00000"))
	expectCode(t, failure, record.CodeNotFound)
	if timeMs := l.log[len(l.log)-1].TimeUs() / 1000; timeMs < expiresAtMs {
		t.Errorf("the delete has the commit time %d, expected at least the expiry %d", timeMs, expiresAtMs)
	}
}
