package reads

import (
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// maxCopyBytes bounds what one attempt copies from the memtables on the loop.
const maxCopyBytes = 256 << 10

type memtableID struct {
	shard      *Shard
	firstIndex uint64
}

// memtablePin is a memtable that running attempts refer to.
type memtablePin struct {
	id           memtableID
	attemptCount int
	// retiredBytes is 0 while the shard or a snapshot counts the memtable.
	retiredBytes int64
}

// pinSet counts the memory of memtables that only running attempts keep.
//
// One small record keeps its whole memtable, for as long as the bucket takes. So when that exceeds MaxPinnedBytes,
// the attempts are restarted on copies of their accounts' rows. No task is restarted twice, so each ends.
type pinSet struct {
	byID                      map[memtableID]*memtablePin
	retiredBytes, copiedBytes int64
}

// pinMemtable declares that the attempt which is being prepared refers to the memtable that begins at firstIndex.
func (t *Task) pinMemtable(firstIndex uint64) {
	set, id := &t.shard.node.pins, memtableID{t.shard, firstIndex}
	pin := set.byID[id]
	if pin == nil {
		pin = &memtablePin{id: id}
		set.byID[id] = pin
	}
	pin.attemptCount++
	t.pins = append(t.pins, pin)
}

// pinAllMemtables is pinMemtable for all memtables of the shard. A restart would only pin others.
func (t *Task) pinAllMemtables() {
	t.wasRestarted = true
	state := t.shard.store.GetState()
	for _, frozen := range state.Frozen {
		t.pinMemtable(frozen.FirstIndex())
	}
	if state.Active != nil {
		t.pinMemtable(state.Active.FirstIndex())
	}
}

// AcquireView returns the current state of the task's account, for the attempt that is being prepared.
func (t *Task) AcquireView() reader.View {
	n, view := t.shard.node, t.shard.getDetachedView(t.account)
	var freeBytes int64
	if t.wasRestarted {
		freeBytes = min(maxCopyBytes, n.config.MaxPinnedBytes/2-n.pins.copiedBytes)
	}
	for index := range view.Memtables {
		part := &view.Memtables[index]
		if sizeBytes, isCopied := part.CopyRows(freeBytes); isCopied {
			freeBytes -= sizeBytes
			t.copiedBytes += sizeBytes
			n.pins.copiedBytes += sizeBytes
		} else {
			t.pinMemtable(part.FirstIndex)
		}
	}
	return view
}

// AcquirePastView is AcquireView with the replaced rows of the memtables, which a copy would lack. So the attempt
// keeps its memtables, and is not restarted.
func (t *Task) AcquirePastView() reader.View {
	view := t.shard.getDetachedView(t.account)
	for index := range view.Memtables {
		t.pinMemtable(view.Memtables[index].FirstIndex)
	}
	t.wasRestarted = true
	return view
}

// releasePins follows each attempt.
func (t *Task) releasePins() {
	set := &t.shard.node.pins
	for _, pin := range t.pins {
		if pin.attemptCount--; pin.attemptCount == 0 {
			set.retiredBytes -= pin.retiredBytes
			delete(set.byID, pin.id)
		}
	}
	set.copiedBytes -= t.copiedBytes
	t.pins, t.copiedBytes = nil, 0
}

// RetireMemtable says that the shard no longer counts retired.
func (s *Shard) RetireMemtable(retired *memtable.Memtable) {
	s.node.pins.charge(memtableID{s, retired.FirstIndex()}, retired.SizeBytes())
}

func (s *pinSet) charge(id memtableID, sizeBytes int64) {
	if pin := s.byID[id]; pin != nil && sizeBytes > pin.retiredBytes {
		s.retiredBytes += sizeBytes - pin.retiredBytes
		pin.retiredBytes = sizeBytes
	}
}

// restartPinningTasks runs no callback, so the order of the map has no effect.
func (n *Node) restartPinningTasks() {
	if n.pins.retiredBytes <= n.config.MaxPinnedBytes {
		return
	}
	for t := range n.pending {
		for _, pin := range t.pins {
			if pin.retiredBytes > 0 && !t.wasRestarted {
				t.wasRestarted = true
				t.cancelAttempt()
			}
		}
	}
}
