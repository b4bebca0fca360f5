package httpapi

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes the duration of a write reflect the client's progress. Otherwise the kernel wakes a writer
// only once a third of a send buffer of several MB has drained, which takes a slow client more than transferTimeout.
// A limitBytes of 0 removes the limit.
func limitUnsentBytes(connection net.Conn, limitBytes int) {
	controlSocket(connection, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
	})
}

// liftUnsentLimit lets the rest of the reply fill the send buffer, until restoreUnsentLimit.
func (s *server) liftUnsentLimit(x *exchange) {
	connection := x.connection
	if _, isLifted := s.unlimitedConnections.Load(connection); connection == nil || isLifted {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.unlimitedConnections.Store(connection, cancel)
	limitUnsentBytes(connection, 0)
	go watchAcknowledgements(ctx, connection, func() {
		x.sentChunkCount.Add(1)
		_ = connection.SetWriteDeadline(time.Now().Add(transferTimeout))
	})
}

// restoreUnsentLimit must follow the reply's last write, which would otherwise wait for the whole send buffer.
func (s *server) restoreUnsentLimit(connection net.Conn) {
	stored, _ := s.unlimitedConnections.LoadAndDelete(connection)
	if cancel, isLifted := stored.(context.CancelFunc); isLifted {
		cancel()
		limitUnsentBytes(connection, chunkBytes)
	}
}

// watchAcknowledgements calls onChunk whenever the peer has acknowledged at least another chunkBytes.
func watchAcknowledgements(ctx context.Context, connection net.Conn, onChunk func()) {
	for countedBytes := getAcknowledgedBytes(connection); ctx.Err() == nil; time.Sleep(stallDelay) {
		if totalBytes := getAcknowledgedBytes(connection); totalBytes >= countedBytes+chunkBytes {
			countedBytes = totalBytes - (totalBytes-countedBytes)%chunkBytes
			onChunk()
		}
	}
}

func getAcknowledgedBytes(connection net.Conn) (totalBytes uint64) {
	controlSocket(connection, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			totalBytes = info.Bytes_acked
		}
	})
	return totalBytes
}

// controlSocket does nothing for a connection that is closed or has no socket.
func controlSocket(connection net.Conn, control func(fd int)) {
	if socket, ok := unwrapTLS(connection).(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { control(int(fd)) })
		}
	}
}
