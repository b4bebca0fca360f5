package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func newExpiringPut(key string, expiresIn time.Duration) record.Operation {
	return record.Operation{
		Collection: []byte(defaultCollection), Key: []byte(key), Value: []byte("v"),
		ExpiresInMs: expiresIn.Milliseconds(),
	}
}

// writeWithNodeClock takes the request ID from the clock of the owner's successor.
func (s *scenario) writeWithNodeClock(operations ...record.Operation) *Call {
	id := s.newRequestID(-s.GetFollowers(0)[0].Node.ClockOffset)
	return s.Execute(s.NewWrite(record.WriteHeader{ID: id, Account: []byte(scenarioAccount)}, operations...))
}

func (s *scenario) putExpiring(key string, expiresIn time.Duration) record.Row {
	s.t.Helper()
	s.require(s.writeWithNodeClock(newExpiringPut(key, expiresIn)).IsOK(), "the put of %s", key)
	return s.Execute(s.newGet(key)).GetRows()[0]
}

// listLoggedRows shows what the owner has deleted, without a read that would make it do so.
func (s *scenario) listLoggedRows() []record.Row {
	shard := s.checker.shards[0]
	_, end := shard.findReplicatedEnd(s.GetOwner(0))
	s.checker.evaluateLog(shard, end)
	return shard.findVersion([]byte(scenarioAccount), end).rows
}

// Without faults the cluster's time is exact, so the checker can tell a read from the sweep that follows it.
func TestExpiryMatchesModel(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newCheckpointSettings())
	s.RunFor(2 * time.Second)
	s.checker.clocks.tolerance = 20 * time.Millisecond
	load := startWorkload(s.Cluster)
	load.meanInterval, load.computedShare, load.expiringShare = 10*time.Millisecond, 0.3, 0.7
	load.keyNames = append(load.keyNames, []byte("a"), []byte("b"), []byte("c"), []byte("d"), []byte("e"))
	load.startConsumer(false)
	s.RunFor(30 * time.Second)
	load.isPaused = true
	load.audit()
	for _, path := range []Path{PathExpiry, PathAtomicRead, PathEndedWait} {
		s.require(s.Coverage[path] > 5, "many of %v", path)
	}
}

func TestUnreadRecordsExpireFromMemtablesAndTablesUnderAnyOwner(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		s.putExpiring("in a memtable", 100*time.Millisecond)
		s.RunFor(1500 * time.Millisecond)
		keptCount := len(s.listLoggedRows())
		s.require(keptCount == 1, "only the initial record")
		var puts []record.Operation
		for index := range 40 {
			puts = append(puts, newExpiringPut(fmt.Sprint(index), time.Duration(100+index)*time.Second))
		}
		written := s.writeWithNodeClock(puts...)
		s.waitUntil("a checkpoint", func() bool { return !written.GetRevision().IsAfter(s.GetCheckpoint(0)) })
		s.put("0", "renewed for good")
		s.putExpiring("1", time.Hour)
		s.RunUntil(time.Hour, func() bool { return len(s.listLoggedRows()) < 30 })
		s.GetOwner(0).Crash()
		s.RunFor(40 * time.Second)
		s.require(len(s.listLoggedRows()) == keptCount+2, "only the renewed records, but got %v", s.listLoggedRows())
		s.requireValue(s.Execute(s.newGet("0")), "renewed for good")
	})
}

func TestSlowClocksAndRollbackReviveNoExpiredRecord(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		stored := s.putExpiring("session", 3*time.Second)
		s.RunFor(3 * time.Second)
		s.requireCode(s.Execute(s.newGet("session")), record.CodeNotFound)
		s.RunFor(2 * time.Second)
		s.offsetClocks(-50 * time.Second)
		s.bucketClockOffset = -50 * time.Second
		s.RunFor(2 * time.Second)
		s.owner.Crash()
		s.requireCode(s.Execute(s.newGet("session")), record.CodeNotFound)
		// A rollback and an import both put the record with its expiry.
		imported := newExpiringPut("session", 0)
		imported.ExpiresAtMs = stored.ExpiresAtMs
		s.requireCode(s.writeWithNodeClock(imported), record.CodeUnavailable)
		s.RunFor(50 * time.Second)
		s.require(s.writeWithNodeClock(imported).IsOK(), "a success once the clocks have reached the expiry")
		s.require(len(s.listLoggedRows()) == 1, "only the initial record")
	})
}

func TestFastClocksExpireNothing(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		s.putExpiring("session", time.Hour)
		s.owner.Node.ClockOffset = 24 * time.Hour
		s.RunFor(5 * time.Second)
		s.requireValue(s.Execute(s.newGet("session")), "v")

		// The nodes now agree, and only the bucket's clock is right.
		s.offsetClocks(24 * time.Hour)
		s.RunFor(5 * time.Second)
		s.requireCode(s.Wait(s.Send(s.GetOwner(0), s.newGet("session"))), record.CodeUnavailable)
		s.offsetClocks(0)
		s.RunFor(5 * time.Second)
		s.requireValue(s.Execute(s.newGet("session")), "v")
	})
}

// A shard time that is too high must cost no record.
func TestExpiresInIgnoresShardTimeOfFastClocks(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		s.offsetClocksAndBucket(24 * time.Hour)
		s.RunFor(2 * time.Second)
		s.putWithNodeClock("key", "a day ahead")
		s.offsetClocksAndBucket(0)
		s.RunFor(2 * time.Second)
		stored := s.putExpiring("session", time.Minute)
		imported := newExpiringPut("imported", 0)
		imported.ExpiresAtMs = stored.ExpiresAtMs + time.Hour.Milliseconds()
		s.RunFor(55 * time.Second)
		s.requireValue(s.Execute(s.newGet("session")), "v")
		s.requireCode(s.writeWithNodeClock(imported), record.CodeUnavailable)
		s.RunFor(5 * time.Second)
		s.requireCode(s.Execute(s.newGet("session")), record.CodeNotFound)
	})
}

func TestWaitEndsWithWriteAlsoAfterFailover(t *testing.T) {
	for name, disturb := range map[string]func(*scenario){
		"no fault":     func(*scenario) {},
		"crash":        func(s *scenario) { s.owner.Crash() },
		"silent crash": func(s *scenario) { s.owner.CrashSilently() },
		"clean stop":   func(s *scenario) { s.owner.Stop() },
		"isolation":    func(s *scenario) { s.isolate(s.owner) },
		"move":         func(s *scenario) { s.Drain(s.owner.Node) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, NewSettings(6), func(s *scenario) {
				// Some of the clients take their routes from the owner.
				before, calls := s.put("key", "before"), make([]*Call, 24)
				for index := range calls {
					calls[index] = s.NewClient(nil).Start(s.NewWait([]byte(scenarioAccount), before), time.Minute)
				}
				s.RunFor(2 * time.Second)
				s.require(!calls[0].IsDone, "a wait without a write")
				disturb(s)
				s.RunFor(FailoverDeadline)
				after := s.put("key", "after")
				s.RunFor(50 * time.Millisecond)
				for _, call := range calls {
					page, _ := record.ParsePage(call.Body, nil)
					s.require(page.Revision == after, "the revision %v, but got %v and %v",
						after, page.Revision, call.Failure)
				}
			})
		})
	}
}

func TestWaitsAreBoundedAndEnd(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		account, revision := []byte(scenarioAccount), s.put("key", "value")
		var held []*Call
		for len(held) == 0 || !held[len(held)-1].IsDone {
			for range 50 {
				held = append(held, s.Send(s.owner, s.NewWait(account, revision)))
			}
			s.RunFor(20 * time.Millisecond)
			s.require(len(held) < 100_000, "a limit")
		}
		s.requireCode(held[len(held)-1], record.CodeUnavailable)
		s.require(s.Execute(s.NewPut("other", "key", "value")).IsOK() && !held[0].IsDone, "writes beside the waits")
		s.RunFor(record.MaxQueryTimeout + time.Second)
		s.require(held[0].IsOK(), "the present revision after a minute")

		absent := s.Send(s.owner, s.NewWait([]byte("absent"), revision))
		created := s.Send(s.owner, s.NewWait([]byte("absent"), record.Position{}))
		deleted := s.Send(s.owner, s.NewWait(account, revision))
		s.requireCode(s.Wait(absent), record.CodeNotFound)
		s.require(!created.IsDone && !deleted.IsDone, "capacity for further waits")
		s.Execute(s.NewPut("absent", "key", "value"))
		s.Execute(s.NewWrite(record.WriteHeader{Account: account, DeleteAccount: true}))
		clear(s.acknowledged)
		s.require(s.Wait(created).IsOK(), "the revision of the new account")
		s.requireCode(s.Wait(deleted), record.CodeNotFound)
	})
}
