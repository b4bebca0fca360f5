//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches each 64-byte line that overlaps the range. Go has no intrinsic for that, and
// an ordinary load would stall the instructions behind it.
//
//go:noescape
func loadRange(start unsafe.Pointer, sizeBytes uintptr)

//go:noescape
func loadRangeForWrite(start unsafe.Pointer, sizeBytes uintptr)
