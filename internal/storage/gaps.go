package storage

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// maxGapAccountCount bounds the accounts whose gaps a shard remembers.
	maxGapAccountCount = 64
	// maxGapWaiterCount bounds the reads that wait for another of their account to record gaps.
	maxGapWaiterCount = 64
)

// accountGaps is the ranges of an account that are known to hold no record at the end of the log.
//
// A read that meets many consecutive tombstones records them as a gap. One read of an account does so
// at a time, and the others wait for its result, so any number of lists cost one pass over the
// tombstones. Only a put can end a gap, whatever checkpoints and merges do.
type accountGaps struct {
	known    reader.Gaps
	useCount uint64

	isRecording bool
	// unwritten excludes the keys that were put since the recording read took its view.
	unwritten reader.Gaps
	waiters   []*pendingTask
}

// getGaps returns the gaps of account, which are valid until the next write.
func (s *Shard) getGaps(account []byte) reader.Gaps {
	state := s.gaps[string(account)]
	if state == nil {
		return nil
	}
	s.noteGapsUsed(state)
	return state.known
}

func (s *Shard) noteGapsUsed(state *accountGaps) {
	s.gapUseCount++
	state.useCount = s.gapUseCount
}

// noteWrite removes the keys that write puts from its account's gaps.
func (s *Shard) noteWrite(write *record.Write) {
	state := s.gaps[string(write.Account)]
	if state == nil {
		return
	}
	if write.DeleteAccount {
		// The gaps are still empty, but their bounds are keys that erasure must remove.
		if state.known, state.unwritten = nil, nil; !state.isRecording {
			delete(s.gaps, string(write.Account))
		}
	}
	for _, operation := range write.Operations() {
		if key := (&row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key}); !operation.Delete {
			state.known.Exclude(key)
			state.unwritten.Exclude(key)
		}
	}
}

// beginRecording lets p record the gaps of account, and call endRecording. Otherwise it refuses p, or
// calls its attempt once the running recording has ended.
func (s *Shard) beginRecording(account []byte, p *pendingTask) (mayRecord bool, failure *record.Error) {
	state := s.gaps[string(account)]
	if state == nil {
		state = new(accountGaps)
		s.evictGaps()
		s.gaps[string(account)] = state
	}
	s.noteGapsUsed(state)
	if !state.isRecording {
		name := bytes.Clone(account)
		state.isRecording, state.unwritten = true, reader.Gaps{{Start: row.Key{Account: name}, End: row.Key{Account: name, Collection: row.MaxName}}}
		return true, nil
	}
	if len(state.waiters) == maxGapWaiterCount {
		state.waiters[0].attempt(record.Errorf(record.CodeUnavailable, "%d reads of the account wait for a scan of its deleted records", maxGapWaiterCount))
		state.waiters = state.waiters[1:]
	}
	if failure = s.checkPendingCount(true); failure == nil {
		state.waiters = append(state.waiters, p)
	}
	return false, failure
}

// evictGaps makes room for another account.
func (s *Shard) evictGaps() {
	if s.gaps == nil {
		s.gaps = map[string]*accountGaps{}
	}
	victim := ""
	for account, state := range s.gaps {
		if !state.isRecording && (victim == "" || state.useCount < s.gaps[victim].useCount) {
			victim = account
		}
	}
	if len(s.gaps) >= maxGapAccountCount {
		delete(s.gaps, victim)
	}
}

func (s *Shard) endRecording(account []byte, recorded reader.Gaps) {
	state := s.gaps[string(account)]
	waiters := state.waiters
	*state = accountGaps{known: state.known.Join(recorded.Intersect(state.unwritten)), useCount: state.useCount}
	// The last has the most time left, should it have to continue the recording.
	for _, p := range slices.Backward(waiters) {
		p.attempt(nil)
	}
}
