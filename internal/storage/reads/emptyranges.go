package reads

import (
	"bytes"
	"container/list"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// emptyRangeDivisor of the reads' memory limit bounds the empty ranges of a node.
	emptyRangeDivisor = 8
	// emptyRangeOverheadBytes covers an accountEmptyRanges, and its entries in the map and the list.
	emptyRangeOverheadBytes = 256
	// maxEmptyRangeWaiterCount bounds the reads that wait for another of their account to record empty ranges.
	maxEmptyRangeWaiterCount = 64
)

// accountEmptyRanges is the ranges of an account that are known to hold no record at the end of the log.
//
// A read that meets many consecutive tombstones records them as an empty range. One read of an account does so
// at a time, and the others wait for its result, so any number of lists cost one pass over the
// tombstones. Only a put can end an empty range, whatever checkpoints and merges do.
type accountEmptyRanges struct {
	shard   *Shard
	account string
	known   reader.EmptyRanges
	// shared, unless nil, is a clone of known for the DetachedReads since its last change.
	shared *reader.EmptyRanges
	// element and sizeBytes are the account's part of emptyRangeSet.
	element   *list.Element
	sizeBytes int64

	isRecording bool
	// unwritten excludes the keys that were put since the recording read took its view.
	unwritten reader.EmptyRanges
	waiters   []*Task
}

// emptyRangeSet holds the empty ranges of all shards.
type emptyRangeSet struct {
	// accounts has each *accountEmptyRanges, the least recently read first.
	accounts  list.List
	sizeBytes int64
}

func (s *emptyRangeSet) removeAccount(state *accountEmptyRanges) {
	s.accounts.Remove(state.element)
	s.sizeBytes -= state.sizeBytes
	delete(state.shard.emptyRanges, state.account)
	if len(state.shard.emptyRanges) == 0 {
		// A map never shrinks.
		state.shard.emptyRanges = nil
	}
}

// getEmptyRanges returns the empty ranges of account, which are valid until the next write.
func (s *Shard) getEmptyRanges(account []byte) reader.EmptyRanges {
	state := s.emptyRanges[string(account)]
	if state == nil {
		return reader.EmptyRanges{}
	}
	s.node.emptyRanges.accounts.MoveToBack(state.element)
	return state.known
}

// shareEmptyRanges is getEmptyRanges for another thread. addedBytes is the memory of a new clone.
func (s *Shard) shareEmptyRanges(account []byte) (_ reader.EmptyRanges, addedBytes int64) {
	state := s.emptyRanges[string(account)]
	if state == nil {
		return reader.EmptyRanges{}, 0
	}
	if state.shared == nil {
		state.shared, addedBytes = new(state.known.Clone()), state.known.CountCloneBytes()
	}
	return *state.shared, addedBytes
}

func (s *Shard) applyWriteToEmptyRanges(state *accountEmptyRanges, write *record.Write) {
	if write.DeleteAccount {
		// The empty ranges are still empty, but their bounds are keys that erasure must remove.
		state.known, state.unwritten = reader.EmptyRanges{}, reader.EmptyRanges{}
	}
	for _, operation := range write.Operations() {
		key := (&row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key})
		if operation.Delete {
			state.known.Include(key)
		} else {
			state.known.Exclude(key)
			state.unwritten.Exclude(key)
		}
	}
	s.updateEmptyRanges(state)
}

// beginRecording lets t record the empty ranges of account, and call endRecording. Otherwise it refuses t, or
// calls its Attempt once the running recording has ended.
func (s *Shard) beginRecording(account []byte, t *Task) (mayRecord bool, failure *record.Error) {
	state := s.emptyRanges[string(account)]
	if state == nil {
		if s.emptyRanges == nil {
			s.emptyRanges = map[string]*accountEmptyRanges{}
		}
		state = &accountEmptyRanges{shard: s, account: string(account)}
		s.emptyRanges[state.account], state.element = state, s.node.emptyRanges.accounts.PushBack(state)
	}
	if !state.isRecording {
		name := bytes.Clone(account)
		state.isRecording = true
		state.unwritten = reader.NewEmptyRanges(row.Range{
			Start: row.Key{Account: name}, End: row.Key{Account: name, Collection: row.MaxName},
		})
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

// updateEmptyRanges follows each change of state. It evicts other accounts if the node's ranges exceed their limit.
func (s *Shard) updateEmptyRanges(state *accountEmptyRanges) {
	set := &s.node.emptyRanges
	state.shared = nil
	if !state.isRecording && (state.known.CountBytes() == 0 || s.store.GetState().Failure != nil) {
		set.removeAccount(state)
		return
	}
	sizeBytes := emptyRangeOverheadBytes + int64(len(state.account)) +
		state.known.CountBytes() + state.unwritten.CountBytes()
	set.sizeBytes, state.sizeBytes = set.sizeBytes+sizeBytes-state.sizeBytes, sizeBytes
	limitBytes := s.node.config.Limits.MemoryBytes / emptyRangeDivisor
	for next := set.accounts.Front(); next != nil && set.sizeBytes > limitBytes; {
		victim := next.Value.(*accountEmptyRanges)
		next = next.Next()
		if victim != state && !victim.isRecording {
			set.removeAccount(victim)
		}
	}
}

func (s *Shard) endRecording(account []byte, recorded reader.EmptyRanges) {
	state := s.emptyRanges[string(account)]
	waiters := state.waiters
	state.known = state.known.Join(recorded.Intersect(state.unwritten))
	state.isRecording, state.unwritten, state.waiters = false, reader.EmptyRanges{}, nil
	s.updateEmptyRanges(state)
	// The last has the most time left, should it have to continue the recording.
	for _, t := range slices.Backward(waiters) {
		t.Attempt(nil)
	}
}
