package storage_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

func listRevisionQueries() []record.Query {
	account := []byte("alice")
	return []record.Query{
		{Kind: record.QueryAccount, Account: account},
		{Kind: record.QueryWait, Account: account},
		{Kind: record.QueryAtomic, Account: account, Key: record.AppendAtomicRead(nil, newGet("alice", "recent"))},
	}
}

// putLongKeys writes count permanent records whose keys do not compress.
func (l *expiryLog) putLongKeys(count int) {
	for range count / 1000 {
		puts := make([]record.Operation, 1000)
		for index := range puts {
			puts[index] = newPut(fmt.Sprintf("%x", generateBytes(l.random, 200)), nil)
		}
		l.write("alice", puts...)
	}
}

// The node has no cache, and each record expires after a checkpoint has moved it into a table.
func TestRevisionOfExpiringAccountNeedsNoBucketAfterOneSearch(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putLongKeys(3000)
	for round := range 12 {
		l.write("alice", l.newExpiringPut(fmt.Sprint("session", round), time.Minute))
		l.checkpoint()
		l.advance(time.Minute)
		revision := l.write("alice", newPut("recent", nil))
		l.bucket.isDown = round > 0
		page, failure := l.read(listRevisionQueries()[round%3])
		if l.bucket.isDown = false; failure != nil || !page.Revision.IsAfter(revision) || l.deleteCount != round+1 {
			t.Fatalf("read %d gave the revision %v and %v after %d deletes, expected one after %v and %d deletes",
				round, page.Revision, failure, l.deleteCount, revision, round+1)
		}
	}
	if l.owner.engine.GetStats().CompactionCount == 0 {
		t.Error("CompactionCount is 0, expected a merge between the reads")
	}
}

func TestConcurrentRevisionReadsShareOneSearch(t *testing.T) {
	countGets := func(readCount int) int {
		l := newExpiryLog(t)
		l.isSweepBlocked = true
		l.putLongKeys(3000)
		l.write("alice", l.newExpiringPut("session", time.Minute))
		l.checkpoint()
		l.advance(time.Minute)
		l.write("alice", newPut("recent", nil))
		startCount, pendingCount := l.bucket.getCount, readCount
		for index := range readCount {
			startRead(t, l.shard, listRevisionQueries()[index%3], func(_ record.Page, failure *record.Error) {
				if pendingCount--; failure != nil || l.deleteCount != 1 {
					t.Errorf("read %d gave %v after %d deletes, expected 1", index, failure, l.deleteCount)
				}
			})
			l.advance(time.Millisecond)
		}
		l.waitUntil("the reads end", func() bool { return pendingCount == 0 })
		return l.bucket.getCount - startCount
	}
	// Without a cache, each read loads the table's metadata to see whether the table has the account.
	if one, many := countGets(1), countGets(60); many > one+60 {
		t.Errorf("60 reads made %d GETs, expected at most 60 more than the %d of one", many, one)
	}
}

// The search takes longer than a lookup may, and the expired record has the account's last key.
func TestRepeatedConditionResumesSearchForExpiredRecords(t *testing.T) {
	l := &expiryLog{fixture: newFixture(t, 1, storage.Config{MaxReadBytes: 1 << 20}), isSweepBlocked: true}
	l.shard.SetExpiryLog(l)
	l.write("alice", l.newExpiringPut("0", time.Hour), l.newExpiringPut("session", time.Hour))
	l.write("alice", newPut("0", nil))
	l.putLongKeys(40_000)
	l.checkpoint()
	l.advance(time.Hour)
	header := record.WriteHeader{Account: []byte("alice"), HasIfAccountRevision: true}
	header.IfAccountRevision = l.write("alice", newPut("recent", nil))
	l.bucket.maxLatency = 2 * time.Second
	for attemptCount := 1; attemptCount <= 20; attemptCount++ {
		header.ID = newRequestID(l.getWallTimeMs(), l.random)
		verdict := l.evaluate(encodeWrite(t, header, newPut("recent", nil)))
		if verdict.Kind == evaluation.VerdictRefused {
			continue
		}
		if verdict.Kind != evaluation.VerdictConditionFailed || attemptCount == 1 {
			t.Errorf("attempt %d gave %+v, expected a failed condition after a timeout", attemptCount, verdict)
		}
		return
	}
	t.Error("all 20 attempts were refused")
}

// Each account has more expiring records than an index holds, and together they have more than the node keeps.
func TestExpiryIndexesOfManyAccountsOutlastEachOther(t *testing.T) {
	const accountCount = 12
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	for number := range accountCount {
		puts := []record.Operation{l.newExpiringPut("session", time.Minute)}
		for index := range 4000 {
			puts = append(puts, l.newExpiringPut(fmt.Sprintf("%0500d", index), time.Hour))
		}
		l.write(fmt.Sprint(number), puts...)
	}
	l.checkpoint()
	l.advance(time.Minute)
	for round := range 2 {
		l.bucket.isDown = round > 0
		for number := range accountCount {
			_, failure := l.read(record.Query{Kind: record.QueryAccount, Account: fmt.Append(nil, number)})
			expectCode(t, failure, record.CodeOK)
		}
	}
	l.bucket.isDown = false
}

// expiryModel checks each delete against the records that the test has written.
type expiryModel struct {
	*expiryLog
	expiryByKey map[string]int64
}

func (m *expiryModel) AppendExpiry(write *record.Write) *record.Error {
	for _, operation := range write.Operations() {
		key := string(operation.Key)
		if expiresAtMs := m.expiryByKey[key]; expiresAtMs == 0 || expiresAtMs > m.getWallTimeMs() {
			m.tb.Errorf("%.5s is deleted at %d, but its expiry is %d", key, m.getWallTimeMs(), expiresAtMs)
		}
		delete(m.expiryByKey, key)
	}
	return m.expiryLog.AppendExpiry(write)
}

// writeRandomRecords puts or deletes count records, of which most expire.
func (m *expiryModel) writeRandomRecords(count, keyCount int) {
	var operations []record.Operation
	for _, number := range m.random.Perm(keyCount)[:count] {
		key := fmt.Sprintf("%05d%s", number, strings.Repeat("k", 500))
		operation := m.newExpiringPut(key, time.Duration(1+m.random.IntN(200_000))*time.Millisecond)
		if choice := m.random.IntN(8); choice < 2 {
			operation.ExpiresAtMs, operation.Value, operation.Delete = 0, nil, choice == 0
		}
		operations, m.expiryByKey[key] = append(operations, operation), operation.ExpiresAtMs
	}
	m.write("alice", operations...)
}

// The account has more expiring records than an index holds, and writes arrive during each search.
func TestRevisionFollowsExactlyTheDueDeletes(t *testing.T) {
	const keyCount = 8000
	for seed := range uint64(4) {
		m := &expiryModel{&expiryLog{fixture: newFixture(t, seed, storage.Config{})}, map[string]int64{}}
		m.shard.SetExpiryLog(m)
		m.writeRandomRecords(keyCount, keyCount)
		for range 60 {
			m.isSweepBlocked = true
			switch choice := m.random.IntN(30); {
			case choice < 8:
				// A running sweep ends first.
				m.advance(2 * time.Second)
				m.checkpoint()
			case choice < 11:
				m.takeOver()
				m.shard.SetExpiryLog(m)
			case choice == 11 && seed == 0:
				m.appendEntry(record.EntryWrite, encodeWrite(t, record.WriteHeader{
					ID: newRequestID(m.getWallTimeMs(), m.random), Account: []byte("alice"), DeleteAccount: true,
				}).Encoded)
				clear(m.expiryByKey)
				m.writeRandomRecords(keyCount, keyCount)
			}
			m.isSweepBlocked = seed%2 == 0
			m.advance(time.Duration(m.random.IntN(8000)) * time.Millisecond)
			arrivalMs, isDone := m.getWallTimeMs(), false
			startRead(t, m.shard, listRevisionQueries()[0], func(_ record.Page, failure *record.Error) {
				due := maps.Clone(m.expiryByKey)
				maps.DeleteFunc(due, func(_ string, timeMs int64) bool { return timeMs == 0 || timeMs > arrivalMs })
				if isDone = true; failure != nil || len(due) > 0 {
					t.Errorf("seed %d: the read gave %v, and left %d expired records", seed, failure, len(due))
				}
			})
			for !isDone {
				m.writeRandomRecords(40, keyCount)
				m.advance(40 * time.Millisecond)
			}
		}
	}
}
