// Package bufferpool reuses the buffers of objects on their way to or from the bucket. New ones would
// be most of what a busy node allocates: each is zeroed, and the large ones fragment the heap.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
	"weak"
)

const (
	// classBits gives each power of two 4 size classes, so a new buffer is at most a quarter too large.
	classBits = 2
	// minPooledBytes is the capacity of the first class.
	minPooledBytes = 4 << 10
	// maxClassDistance lets a buffer serve a request for half its size, so that each class does not
	// keep buffers for its own peak.
	maxClassDistance = 1 << classBits
	maxIdleCount     = 1024
)

var pools [64 << classBits]pool

// pool has the idle buffers of a class, until the next collection. A sync.Pool would keep the first for the processor
// that has put it, where other tasks miss it, and its idle ones would count as live heap.
type pool struct {
	mutex   sync.Mutex
	buffers []weak.Pointer[[]byte]
}

// take returns nil if the pool is empty.
func (p *pool) take() (buffer *[]byte) {
	for buffer == nil {
		p.mutex.Lock()
		last := len(p.buffers) - 1
		if last < 0 {
			p.mutex.Unlock()
			break
		}
		newest := p.buffers[last]
		p.buffers = slices.Delete(p.buffers, last, last+1)
		p.mutex.Unlock()
		// This can wait for the collector.
		buffer = newest.Value()
	}
	return buffer
}

func (p *pool) add(buffer *[]byte) {
	reference := weak.Make(buffer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A class that only gets buffers would otherwise keep a reference for each.
	if len(p.buffers) < maxIdleCount {
		p.buffers = append(p.buffers, reference)
	}
}

// getClass returns the highest class whose capacity is at most sizeBytes, which must be at least 4.
func getClass(sizeBytes int) int {
	shift := bits.Len(uint(sizeBytes)) - 1 - classBits
	return shift<<classBits + sizeBytes>>shift
}

func getCapacity(class int) int {
	shift := class>>classBits - 1
	return (class - shift<<classBits) << shift
}

// Get returns sizeBytes bytes of arbitrary content.
func Get(sizeBytes int) []byte {
	first := getClass(max(sizeBytes, minPooledBytes)-1) + 1
	for class := first; class <= first+maxClassDistance; class++ {
		if buffer := pools[class].take(); buffer != nil {
			return (*buffer)[:sizeBytes]
		}
	}
	return make([]byte, sizeBytes, getCapacity(first))
}

// Put takes over all of the capacity of buffer, which need not come from Get.
func Put(buffer []byte) {
	if cap(buffer) >= minPooledBytes {
		pools[getClass(cap(buffer))].add(&buffer)
	}
}
