// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. A
// prefetch has no other effect, and on other architectures than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// Load prefetches *value.
func Load[T any](value *T) { loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadForWrite is Load for a value that the caller will change. It also takes it from other processors' caches.
func LoadForWrite[T any](value *T) { loadRangeForWrite(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadNext prefetches the element that the next append writes.
func LoadNext[T any](elements []T) {
	if len(elements) < cap(elements) {
		Load(&elements[:len(elements)+1][len(elements)])
	}
}

// LoadBytes prefetches the first maxBytes of data.
func LoadBytes(data []byte, maxBytes int) { LoadSlice(data, maxBytes) }

// LoadSlice prefetches the first maxBytes of elements.
func LoadSlice[T any](elements []T, maxBytes int) {
	if len(elements) > 0 && maxBytes > 0 {
		sizeBytes := uintptr(len(elements)) * unsafe.Sizeof(elements[0])
		loadRange(unsafe.Pointer(&elements[0]), min(sizeBytes, uintptr(maxBytes)))
	}
}
