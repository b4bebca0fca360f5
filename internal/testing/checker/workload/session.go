package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

const (
	// The search for a linearization is exponential in the writes that overlap, and a write with an
	// unknown outcome overlaps all later operations. An account is retired at either limit.
	maxOperationsPerAccount = 100
	maxOpenWritesPerAccount = 8

	maxAttemptCount = 6
	// maxReplayDelay makes some duplicates arrive after a failover.
	maxReplayDelay = 8 * time.Second
)

// session generates and records the operations of one account.
type session struct {
	recorder *Recorder

	mutex        sync.Mutex
	account      history.Account
	startedCount int
	// openWriteCount counts the writes that are pending or have an unknown outcome.
	openWriteCount int
	lastWriteID    history.WriteID
	// The latest revisions that the client has seen feed its conditions.
	keyRevisions    [history.KeyCount]record.Position
	accountRevision record.Position
}

// reserveOperation returns false once the account is retired.
func (s *session) reserveOperation(isWrite bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startedCount >= maxOperationsPerAccount || s.openWriteCount >= maxOpenWritesPerAccount {
		return false
	}
	s.startedCount++
	if isWrite {
		s.openWriteCount++
	}
	return true
}

func (s *session) runRead(ctx context.Context, random *rand.Rand) {
	kinds := []history.Kind{
		history.KindGet, history.KindGet, history.KindList, history.KindList, history.KindExport,
		history.KindAccountRevision,
	}
	route := s.recorder.chooseRoute(s.account.Shard, random)
	operation := route.sendRead(ctx, s.account.Name, kinds[random.IntN(len(kinds))], random.IntN(history.KeyCount))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.account.Operations = append(s.account.Operations, operation)
	s.accountRevision = record.MaxPosition(s.accountRevision, operation.Attempts[0].Revision)
	for key, cell := range operation.Cells {
		s.keyRevisions[key] = record.MaxPosition(s.keyRevisions[key], cell.Revision)
	}
}

func (s *session) drawWrite(random *rand.Rand) history.Operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastWriteID++
	write := history.Operation{Kind: history.KindWrite, ID: s.lastWriteID, DeleteAccount: random.IntN(30) == 0}
	if write.DeleteAccount {
		return write
	}
	if random.IntN(8) == 0 {
		write.IfAccountRevision = s.accountRevision
	}
	changeCount := max(1, random.IntN(history.KeyCount+1))
	for _, key := range random.Perm(history.KeyCount)[:changeCount] {
		change := history.Change{Key: key, Delete: random.IntN(5) == 0}
		switch random.IntN(16) {
		case 0:
			change.IfAbsent = true
		case 1, 2:
			change.IfRevision = s.keyRevisions[key]
		}
		write.Changes = append(write.Changes, change)
	}
	return write
}

// runWrite sends one write under one request ID, by several routes: sometimes twice at once, usually
// again after an unknown outcome, and sometimes again long after its result.
func (s *session) runWrite(ctx context.Context, random *rand.Rand) {
	operation := s.drawWrite(random)
	write := buildWrite(s.account.Name, &operation)
	var result history.Attempt
	sendAttempts := func(count int) {
		attempts := make([]history.Attempt, count)
		var pending sync.WaitGroup
		for index := range attempts {
			route := s.recorder.chooseRoute(s.account.Shard, random)
			pending.Go(func() { attempts[index] = route.sendWrite(ctx, write) })
		}
		pending.Wait()
		operation.Attempts = append(operation.Attempts, attempts...)
		result, _ = operation.ResolveWrite() // The check reports inconsistent attempts.
	}
	sendAttempts(1 + random.IntN(8)/7)
	for result.Code == record.CodeOutcomeUnknown && len(operation.Attempts) < maxAttemptCount && random.IntN(6) > 0 &&
		ctx.Err() == nil {
		sendAttempts(1)
	}
	s.learnResult(&operation, result)
	if isDefinite := result.Code == record.CodeOK ||
		result.Code == record.CodeConditionFailed; isDefinite && random.IntN(5) == 0 {
		select {
		case <-time.After(time.Duration(random.Int64N(int64(maxReplayDelay)))):
			sendAttempts(1)
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.account.Operations = append(s.account.Operations, operation)
}

func (s *session) learnResult(write *history.Operation, result history.Attempt) {
	if result.Code == record.CodeOK && s.recorder.config.OnAcknowledged != nil {
		s.recorder.config.OnAcknowledged(s.account.Shard, result.Revision, result.Return)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.Code != record.CodeOutcomeUnknown {
		s.openWriteCount--
	}
	// A deleted account has no revision to match.
	if !write.DeleteAccount {
		s.accountRevision = record.MaxPosition(s.accountRevision, result.Revision)
	}
	for _, change := range write.Changes {
		s.keyRevisions[change.Key] = record.MaxPosition(s.keyRevisions[change.Key], result.Revision)
	}
}
