package cache

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
)

const (
	// directoryCallTimeout leaves a read most of its own timeout for the bucket.
	directoryCallTimeout = 2 * time.Second
	// listTimeoutFactor allows for a List that opens every file.
	listTimeoutFactor = 30
	// maxWriteBytes bounds one call, so that a long write that progresses does not time out.
	maxWriteBytes = 1 << 20
)

var errStalled = errors.New("a system call on the cache directory has passed its timeout and is still blocked")

// timedFileSystem abandons a call that passes timeout, because a system call on a hung disk cannot be cancelled.
// Until all abandoned calls have returned, others fail at once with errStalled. That bounds the blocked threads,
// and keeps a Remove from succeeding before an abandoned write that would create its file again.
type timedFileSystem struct {
	files          FileSystem
	timeout        time.Duration
	abandonedCount atomic.Int64
}

// isStalled accepts a nil receiver.
func (f *timedFileSystem) isStalled() bool { return f != nil && f.abandonedCount.Load() > 0 }

func callWithTimeout[T any](f *timedFileSystem, timeout time.Duration, call func() (T, error)) (zero T, _ error) {
	if f.isStalled() {
		return zero, errStalled
	}
	var result struct {
		value T
		err   error
	}
	done := make(chan struct{})
	go func() {
		result.value, result.err = call()
		close(done)
	}()
	// A pause of the whole process takes one interval, however long it is.
	const intervalCount = 4
	for range intervalCount {
		select {
		case <-done:
			return result.value, result.err
		case <-time.After(timeout / intervalCount):
		}
	}
	f.abandonedCount.Add(1)
	go func() {
		<-done
		f.abandonedCount.Add(-1)
	}()
	return zero, errStalled
}

func (f *timedFileSystem) runCall(call func() error) error {
	_, err := callWithTimeout(f, f.timeout, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (f *timedFileSystem) List() ([]FileInfo, error) {
	return callWithTimeout(f, listTimeoutFactor*f.timeout, f.files.List)
}

func (f *timedFileSystem) GetFreeBytes() (int64, error) {
	return callWithTimeout(f, f.timeout, f.files.GetFreeBytes)
}

func (f *timedFileSystem) ReadAt(name string, data []byte, offset int64) error {
	return f.runCall(func() error { return f.files.ReadAt(name, data, offset) })
}

func (f *timedFileSystem) TryReadAt(name string, data []byte, offset int64) bool {
	// Each miss adds a request to the device's queue.
	return !f.isStalled() && f.files.TryReadAt(name, data, offset)
}

func (f *timedFileSystem) WriteAt(name string, data []byte, offset int64) (err error) {
	for start := 0; start < len(data) && err == nil; start += maxWriteBytes {
		// The caller recycles data, so an abandoned call would otherwise write another table's bytes.
		buffer := bufferpool.Get(min(len(data)-start, maxWriteBytes))
		copy(buffer, data[start:])
		err = f.runCall(func() error {
			defer bufferpool.Put(buffer)
			return f.files.WriteAt(name, buffer, offset+int64(start))
		})
	}
	return err
}

func (f *timedFileSystem) PunchHole(name string, offset, sizeBytes int64) error {
	return f.runCall(func() error { return f.files.PunchHole(name, offset, sizeBytes) })
}

func (f *timedFileSystem) Remove(name string) error {
	return f.runCall(func() error { return f.files.Remove(name) })
}
