package heapregion

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The heap may already use a page that is populated.
func TestPopulateMapsPagesWithoutChangingThem(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	if err := unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the test needs Linux 5.14: %v", err)
	}
	memory[0] = 7
	address, residency := uintptr(unsafe.Pointer(&memory[0])), make([]byte, hugePageBytes/os.Getpagesize())
	Region{address}.populate()
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
	if index := slices.Index(residency, 0); errno != 0 || index >= 0 || memory[0] != 7 {
		t.Errorf("got errno %d, first unmapped page %d and first byte %d", errno, index, memory[0])
	}
}
