package httpapi

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes the duration of a write reflect the client's progress. Otherwise the kernel wakes a writer
// only once a third of a send buffer of several MB has drained, which takes a slow client more than transferTimeout.
// A limitBytes of 0 removes the limit.
func limitUnsentBytes(connection net.Conn, limitBytes int) {
	if secured, ok := connection.(*tls.Conn); ok {
		connection = secured.NetConn()
	}
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return
	}
	// These calls fail only for a socket that is closed or not TCP.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
		})
	}
}
