//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func loadIndexed(unsafe.Pointer, uintptr, *uint32, int) {}
