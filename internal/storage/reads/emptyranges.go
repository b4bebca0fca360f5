package reads

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// maxEmptyRangeAccountCount bounds the accounts whose empty ranges a shard remembers.
	maxEmptyRangeAccountCount = 64
	// maxEmptyRangeWaiterCount bounds the reads that wait for another of their account to record empty ranges.
	maxEmptyRangeWaiterCount = 64
)

// accountEmptyRanges is the ranges of an account that are known to hold no record at the end of the log.
//
// A read that meets many consecutive tombstones records them as an empty range. One read of an account does so
// at a time, and the others wait for its result, so any number of lists cost one pass over the
// tombstones. Only a put can end an empty range, whatever checkpoints and merges do.
type accountEmptyRanges struct {
	known    reader.EmptyRanges
	useCount uint64

	isRecording bool
	// unwritten excludes the keys that were put since the recording read took its view.
	unwritten reader.EmptyRanges
	waiters   []*Task
}

// getEmptyRanges returns the empty ranges of account, which are valid until the next write.
func (s *Shard) getEmptyRanges(account []byte) reader.EmptyRanges {
	state := s.emptyRanges[string(account)]
	if state == nil {
		return nil
	}
	s.noteEmptyRangesUsed(state)
	return state.known
}

func (s *Shard) noteEmptyRangesUsed(state *accountEmptyRanges) {
	s.emptyRangeUseCount++
	state.useCount = s.emptyRangeUseCount
}

// NoteWrite removes the keys that write puts from its account's empty ranges.
func (s *Shard) NoteWrite(write *record.Write) {
	state := s.emptyRanges[string(write.Account)]
	if state == nil {
		return
	}
	if write.DeleteAccount {
		// The empty ranges are still empty, but their bounds are keys that erasure must remove.
		state.known, state.unwritten = nil, nil
		if !state.isRecording {
			delete(s.emptyRanges, string(write.Account))
		}
	}
	for _, operation := range write.Operations() {
		key := (&row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key})
		if !operation.Delete {
			state.known.Exclude(key)
			state.unwritten.Exclude(key)
		}
	}
}

// beginRecording lets t record the empty ranges of account, and call endRecording. Otherwise it refuses t, or
// calls its Attempt once the running recording has ended.
func (s *Shard) beginRecording(account []byte, t *Task) (mayRecord bool, failure *record.Error) {
	state := s.emptyRanges[string(account)]
	if state == nil {
		state = new(accountEmptyRanges)
		s.evictEmptyRanges()
		s.emptyRanges[string(account)] = state
	}
	s.noteEmptyRangesUsed(state)
	if !state.isRecording {
		name := bytes.Clone(account)
		state.isRecording = true
		state.unwritten = reader.EmptyRanges{
			{Start: row.Key{Account: name}, End: row.Key{Account: name, Collection: row.MaxName}},
		}
		return true, nil
	}
	if len(state.waiters) == maxEmptyRangeWaiterCount {
		state.waiters[0].Attempt(record.Errorf(record.CodeUnavailable,
			"%d reads of the account wait for a scan of its deleted records", maxEmptyRangeWaiterCount))
		state.waiters = state.waiters[1:]
	}
	failure = s.checkPendingCount(true)
	if failure == nil {
		state.waiters = append(state.waiters, t)
	}
	return false, failure
}

// evictEmptyRanges makes room for another account.
func (s *Shard) evictEmptyRanges() {
	if s.emptyRanges == nil {
		s.emptyRanges = map[string]*accountEmptyRanges{}
	}
	victim := ""
	for account, state := range s.emptyRanges {
		if !state.isRecording && (victim == "" || state.useCount < s.emptyRanges[victim].useCount) {
			victim = account
		}
	}
	if len(s.emptyRanges) >= maxEmptyRangeAccountCount {
		delete(s.emptyRanges, victim)
	}
}

func (s *Shard) endRecording(account []byte, recorded reader.EmptyRanges) {
	state := s.emptyRanges[string(account)]
	waiters := state.waiters
	*state = accountEmptyRanges{known: state.known.Join(recorded.Intersect(state.unwritten)), useCount: state.useCount}
	// The last has the most time left, should it have to continue the recording.
	for _, t := range slices.Backward(waiters) {
		t.Attempt(nil)
	}
}
