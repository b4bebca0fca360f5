//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadIndexed requires a positive count.
//
//go:noescape
func loadIndexed(start unsafe.Pointer, elementBytes uintptr, indexes *uint32, count int)
