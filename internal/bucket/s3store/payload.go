package s3store

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

type payloadKey struct{}

// payload exposes the data of one PUT attempt to net/http, which may still be reading a body after
// the response has arrived or the request was cancelled.
type payload struct {
	progress *progress
	upload   upload
	// monitor may be nil.
	monitor *bucket.UploadMonitor

	mutex     sync.Mutex
	data      []byte
	isRevoked bool
	expiry    uploadExpiry
	// hasStarted says that the connection has taken the first bytes.
	hasStarted bool
}

// revoke ends all access to data.
func (p *payload) revoke() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRevoked = true
}

// scheduleMonitorCheck follows the first bytes. A stalled attempt says nothing about the link, and is hedged.
func (p *payload) scheduleMonitorCheck() {
	monitor, observed, halfBytes := p.monitor, p.progress, uint64(len(p.data)/2)
	delay := monitor.MaxDuration / 2
	time.AfterFunc(delay, func() {
		state := observed.pollState()
		if state.transferredBytes > 0 && state.transferredBytes < halfBytes && state.stall < delay/2 {
			monitor.IsLate.Store(true)
		}
	})
}

func (p *payload) newReader() *payloadReader { return &payloadReader{payload: p} }

// payloadReader is one pass over a payload.
type payloadReader struct {
	*payload
	offset int
}

func (r *payloadReader) countUnread() int { return len(r.data) - r.offset }

// consumeUnread passes unread data to consume, which must not block.
func (r *payloadReader) consumeUnread(consume func(unread []byte) (int, error)) (int, error) {
	maxBytes := r.upload.waitForTurn(r.countUnread())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRevoked {
		return 0, http.ErrBodyReadAfterClose
	}
	if err := r.expiry.checkUpload(); err != nil {
		return 0, err
	}
	count, err := consume(r.data[r.offset:][:maxBytes])
	if count > 0 {
		r.offset += count
		r.progress.advance()
		r.upload.recordProgress()
		if r.monitor != nil && !r.hasStarted {
			r.scheduleMonitorCheck()
		}
		r.hasStarted = true
	}
	return count, err
}

func (r *payloadReader) Read(buffer []byte) (int, error) {
	if r.countUnread() == 0 {
		return 0, io.EOF
	}
	return r.consumeUnread(func(unread []byte) (int, error) { return copy(buffer, unread), nil })
}

func (r *payloadReader) Close() error { return nil }

// send writes the unread data to connection. It waits for the socket without the mutex, so a
// stalled connection does not block revoke.
func (r *payloadReader) send(connection *net.TCPConn) (sentBytes int64, err error) {
	socket, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	startOffset := r.offset
	waitErr := socket.Write(func(fd uintptr) (isDone bool) {
		for err = nil; r.countUnread() > 0 && (err == nil || errors.Is(err, syscall.EINTR)); {
			_, err = r.consumeUnread(func(unread []byte) (int, error) {
				count, err := syscall.Write(int(fd), unread)
				return count, os.NewSyscallError("write", err)
			})
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return int64(r.offset - startOffset), cmp.Or(waitErr, err)
}
