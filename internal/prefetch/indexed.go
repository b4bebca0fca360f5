package prefetch

import "unsafe"

// LoadIndexed prefetches the first byte of the elements at indexes.
func LoadIndexed[T any](elements []T, indexes []uint32) {
	if len(elements) > 0 && len(indexes) > 0 {
		loadIndexed(unsafe.Pointer(&elements[0]), unsafe.Sizeof(elements[0]), &indexes[0], len(indexes))
	}
}
