// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. A
// prefetch has no other effect, and on other architectures than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// Load prefetches *value.
func Load[T any](value *T) { loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadBytes prefetches the first maxBytes of data.
func LoadBytes(data []byte, maxBytes int) {
	if sizeBytes := min(len(data), maxBytes); sizeBytes > 0 {
		loadRange(unsafe.Pointer(&data[0]), uintptr(sizeBytes))
	}
}
