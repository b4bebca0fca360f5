package httpapi

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes the duration of a write reflect the client's progress. Otherwise the kernel wakes a writer
// only once a third of a send buffer of several MB has drained, which takes a slow client more than transferTimeout.
func limitUnsentBytes(connection net.Conn, limitBytes int) {
	controlSocket(connection, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
	})
}

// controlSocket does nothing for a connection that is closed or has no socket.
func controlSocket(connection net.Conn, control func(fd int)) {
	if socket, ok := unwrapTLS(connection).(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { control(int(fd)) })
		}
	}
}
