// Package prefetch brings memory into the CPU cache ahead of its use.
//
// Go has no prefetch instruction, so these are ordinary loads. They pay only in a short loop over
// many independent addresses: the processor then overlaps the cache misses, which the code that
// uses the data would take one at a time.
package prefetch

import "runtime"

const cacheLineBytes = 64

// Load reads *value, which should be one integer of the structure that is needed.
func Load[T ~uint8 | ~uint16 | ~uint32 | ~uint64](value *T) {
	// KeepAlive stops the compiler from removing the load.
	runtime.KeepAlive(uint8(*value))
}

// LoadBytes reads each cache line of the first maxBytes of data.
func LoadBytes(data []byte, maxBytes int) {
	data = data[:min(len(data), maxBytes)]
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		Load(&data[offset])
	}
	if len(data) > 0 {
		Load(&data[len(data)-1])
	}
}
