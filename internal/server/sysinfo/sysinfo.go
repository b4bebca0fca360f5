// Package sysinfo reports the resources that the machine offers to this process.
package sysinfo

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
	"golang.org/x/sys/unix"
)

// GetMemoryBytes returns the machine's memory, or the limit of the process's cgroup if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes := memory.TotalMemory()
	// An error means that there is no readable limit.
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	return int64(memoryBytes)
}

// GetDescriptorLimit returns how many files the process may open. The Go runtime has raised that to the hard limit.
func GetDescriptorLimit() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int64(min(limit.Cur, math.MaxInt32))
}

// maxReservedDescriptorCount takes 512 KiB in the kernel.
const maxReservedDescriptorCount = 1 << 16

// GrowDescriptorTable makes the kernel allocate the process's table of descriptors now. Each later doubling would stop
// all calls that open one for tens of milliseconds, just when many clients connect. A failure affects only speed.
func GrowDescriptorTable() {
	original, err := unix.Open("/", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(original)
	lastNumber := int(min(GetDescriptorLimit(), maxReservedDescriptorCount)) - 1
	if duplicate, err := unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, lastNumber); err == nil {
		_ = unix.Close(duplicate)
	}
}

// GetDiskBytes returns the size of the file system of path, and the space that an unprivileged user has left.
func GetDiskBytes(path string) (sizeBytes, freeBytes int64, _ error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(path, &statistics); err != nil {
		return 0, 0, fmt.Errorf("read the size of the file system of %s: %w", path, err)
	}
	return int64(statistics.Blocks) * statistics.Bsize, int64(statistics.Bavail) * statistics.Bsize, nil
}
