package transport

import (
	"errors"
	"os"
	"sync"
	"time"
	_ "unsafe" // for go:linkname
)

// The loop keeps one processor of the Go runtime to itself. Once preempted, it would wait for all goroutines
// in that processor's run queue, or move to a thread that the kernel lets share a busy CPU. So it yields
// before a preemption is due, and keeps the queue empty. See journal/decisions/loop-stalls.md.

// yieldInterval is well below the 10 ms after which the runtime preempts a goroutine.
const yieldInterval = 3 * time.Millisecond

// goyield is runtime.Gosched, but uses the processor's own run queue and wakes no other thread. The
// runtime keeps it linkable: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()

func (l *Loop) renewTimeSlice() {
	if l.now >= l.yieldAt {
		l.yieldAt = l.now + yieldInterval
		goyield()
	}
}

// launcher starts goroutines from a goroutine of its own, which the runtime's poller wakes on another
// processor. A go statement on the loop would queue them on the loop's.
type launcher struct {
	pending mailbox
	// file owns pending.fd.
	file            *os.File
	tasks, receiver sync.WaitGroup
}

func startLauncher() (*launcher, error) {
	l := new(launcher)
	if err := l.pending.open(); err != nil {
		return nil, err
	}
	l.file = os.NewFile(uintptr(l.pending.fd), "eventfd")
	raw, err := l.file.SyscallConn()
	// SetDeadline fails if the poller has not accepted the file.
	err = errors.Join(err, l.file.SetDeadline(time.Time{}))
	if err != nil {
		return nil, errors.Join(err, l.file.Close())
	}
	l.receiver.Go(func() {
		// Read returns only when the file is closed.
		_ = raw.Read(func(uintptr) (isDone bool) {
			for _, task := range l.pending.takeAll() {
				go func() {
					defer l.tasks.Done()
					task()
				}()
			}
			return false
		})
	})
	return l, nil
}

func (l *launcher) launch(task func()) {
	l.tasks.Add(1)
	l.pending.push(task)
}

// close waits for all tasks.
func (l *launcher) close() {
	l.tasks.Wait()
	l.pending.seal()
	_ = l.file.Close()
	l.receiver.Wait()
}
