package client

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// chunkBytes is the capacity of a chunk, and so the most that one system call sends. A longer
	// frame has a chunk of its own.
	chunkBytes = 128 << 10
	// A call ID is a chunk's number followed by the index of a slot in it.
	slotIndexBits = 16
)

// callLog holds the pending calls of one link, in the order of sending. Frames are appended to chunks
// that the kernel reads directly, and the calls' other fields to arrays beside them. The caller,
// sender and receiver run on different cores, and sequential memory spares each a cache miss for every
// field. The link's mutex guards it.
type callLog struct {
	// chunks has those that are still referenced, by number.
	chunks map[uint64]*chunk
	// tail takes new calls. It is nil or has lastNumber.
	tail       *chunk
	lastNumber uint64
	// sendNumber is the first chunk that may have unsent calls.
	sendNumber uint64

	memoryBytes, unsentBytes, inFlightCount int
	// owedCount counts the pending calls that the node should answer promptly.
	owedCount int
	// windows has one for reads and one for writes, since reads may wait for the bucket.
	windows [2]window
}

func (r *request) getWindowIndex() int {
	if r.isMutation {
		return 1
	}
	return 0
}

func (s *slot) getWindowBytes() int { return int(s.frameEnd-s.frameStart) + callOverheadBytes }

// account adds a pending slot to the counts for a sign of 1, and removes it for -1.
func (log *callLog) account(s *slot, sign int) {
	if !s.isLongPoll && !s.isOneWay {
		log.owedCount += sign
	}
	if !s.isPinned {
		log.windows[s.getWindowIndex()].account(s, sign)
	}
}

type chunk struct {
	number uint64
	// frames never moves, so the sender may read a part of it without the mutex.
	frames []byte
	slots  []slot
	// slots[:sentCount] have been sent or skipped.
	sentCount int
	// referenceCount counts the pending slots, and the sender while it reads frames.
	referenceCount int
	memoryBytes    int
}

type slot struct {
	request
	// retained is nil for the first attempt of an asynchronous call, which the slot describes fully.
	retained             *call
	frameStart, frameEnd int32
	// isTracked says that the call counts in the trackedBytes of its share.
	isPending, isTracked bool
}

var chunkPool = sync.Pool{New: func() any { return &chunk{frames: make([]byte, 0, chunkBytes)} }}

// append takes over a call.
func (log *callLog) append(k *call) {
	if log.tail == nil || len(k.frame) > cap(log.tail.frames)-len(log.tail.frames) {
		log.addChunk(len(k.frame))
	}
	c := log.tail
	callID := c.number<<slotIndexBits | uint64(len(c.slots))
	if k.recorder != nil || !k.isPinned && log.windows[k.getWindowIndex()].needsTiming() {
		callID |= wire.TimedCallFlag
	}
	if !k.isOneWay {
		binary.LittleEndian.PutUint64(k.frame[wire.HeaderBytes:], callID)
	}
	s := slot{request: k.request, frameStart: int32(len(c.frames)), frameEnd: int32(len(c.frames) + len(k.frame)), isPending: true}
	c.frames = append(c.frames, k.frame...)
	memoryBytes := len(k.frame) + int(unsafe.Sizeof(s))
	log.unsentBytes += len(k.frame)
	log.account(&s, 1)
	if k.isOneWay || k.isAsynchronous() && !k.hasHistory {
		k.release()
	} else {
		s.retained, memoryBytes = k, memoryBytes+k.getMemoryBytes()
	}
	c.slots = append(c.slots, s)
	c.referenceCount++
	c.memoryBytes += memoryBytes
	log.memoryBytes += memoryBytes
}

func (log *callLog) addChunk(frameBytes int) {
	if frameBytes > chunkBytes {
		log.tail = &chunk{frames: make([]byte, 0, frameBytes)}
	} else {
		log.tail = chunkPool.Get().(*chunk)
	}
	log.lastNumber++
	log.tail.number, log.chunks[log.lastNumber] = log.lastNumber, log.tail
}

// unreference frees a chunk with its last reference.
func (log *callLog) unreference(c *chunk) {
	if c.referenceCount--; c.referenceCount > 0 {
		return
	}
	delete(log.chunks, c.number)
	log.memoryBytes -= c.memoryBytes
	if log.tail == c {
		log.tail = nil
	}
	if cap(c.frames) == chunkBytes {
		clear(c.slots)
		*c = chunk{frames: c.frames[:0], slots: c.slots[:0]}
		chunkPool.Put(c)
	}
}

// takeBatch puts the next adjacent unsent calls in flight, and returns their frames. The caller must
// unreference the chunk after it has written them. The chunk is nil if nothing is unsent.
func (log *callLog) takeBatch() (*chunk, []byte) {
	for log.unsentBytes > 0 {
		c := log.chunks[log.sendNumber]
		if c == nil || c.sentCount == len(c.slots) {
			log.sendNumber++
			continue
		}
		c.referenceCount++
		first := c.sentCount
		for c.sentCount < len(c.slots) && log.beginAttempt(c, c.sentCount) {
			c.sentCount++
		}
		if c.sentCount > first {
			return c, c.frames[c.slots[first].frameStart:c.slots[c.sentCount-1].frameEnd]
		}
		c.sentCount++
		log.unreference(c)
	}
	return nil, nil
}

// beginAttempt returns false for a call that has been removed, or whose caller has left.
func (log *callLog) beginAttempt(c *chunk, index int) bool {
	s := &c.slots[index]
	if s.isPending && s.isOneWay {
		log.remove(c, index)
		return true
	}
	if s.isPending && s.retained != nil && !s.retained.beginAttempt() {
		log.remove(c, index)
	}
	if s.isPending {
		log.unsentBytes -= int(s.frameEnd - s.frameStart)
		log.inFlightCount++
	}
	return s.isPending
}

// remove may free the chunk.
func (log *callLog) remove(c *chunk, index int) {
	s := &c.slots[index]
	log.account(s, -1)
	if s.isPending = false; index < c.sentCount {
		log.inFlightCount--
	} else {
		log.unsentBytes -= int(s.frameEnd - s.frameStart)
	}
	log.unreference(c)
}

// restore returns the call of a pending slot.
func (c *chunk) restore(index int) *call {
	s := &c.slots[index]
	if s.retained != nil {
		return s.retained
	}
	k := callPool.Get().(*call)
	k.request, k.frame = s.request, append(k.frame[:0], c.frames[s.frameStart:s.frameEnd]...)
	k.hasHistory, k.isInFlight = true, index < c.sentCount
	return k
}

// answer removes the call that a reply belongs to, and stores it in a. A reply to a call that has
// been removed already matches nothing.
func (log *callLog) answer(a *answeredCall) {
	c, index := log.chunks[(a.CallID&^wire.TimedCallFlag)>>slotIndexBits], int(a.CallID&(1<<slotIndexBits-1))
	if c == nil || index >= c.sentCount || !c.slots[index].isPending {
		return
	}
	s := &c.slots[index]
	if log.windows[s.getWindowIndex()].recordAnswer(s, a); s.retained == nil && a.Failure == nil {
		a.request = s.request
	} else {
		a.call = c.restore(index)
	}
	log.remove(c, index)
}

// extract removes and returns the calls that match, in order, and drops those whose caller has left. It also
// returns the IDs of the removed attempts that the node should stop working on.
func (log *callLog) extract(matches func(r *request, isSent bool) bool) (extracted []*call, canceledIDs []uint64) {
	for _, number := range slices.Sorted(maps.Keys(log.chunks)) {
		c := log.chunks[number]
		c.referenceCount++
		for index := range c.slots {
			s, isSent := &c.slots[index], index < c.sentCount
			switch {
			case !s.isPending:
				continue
			case s.retained != nil && s.retained.hasCallerLeft():
			case !matches(&s.request, isSent):
				continue
			case !s.isOneWay:
				extracted = append(extracted, c.restore(index))
			}
			if isSent && s.isCancelable {
				canceledIDs = append(canceledIDs, binary.LittleEndian.Uint64(c.frames[s.frameStart+wire.HeaderBytes:]))
			}
			log.remove(c, index)
		}
		log.unreference(c)
	}
	return extracted, canceledIDs
}

func (log *callLog) hasCalls() bool { return log.unsentBytes > 0 || log.inFlightCount > 0 }
