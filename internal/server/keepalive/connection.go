package keepalive

import (
	"bufio"
	"crypto/tls"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// connection is what passes between net/http and a loop. One of them owns it at a time.
type connection struct {
	// Conn is from the application's listener.
	net.Conn
	// unread precedes the input of Conn.
	unread []byte
	// skipCount further requests stay with net/http.
	skipCount int
}

// returnedConnection is a *connection or a secureConnection.
type returnedConnection interface{ getConnection() *connection }

// secureConnection makes net/http set Request.TLS.
type secureConnection struct {
	*connection
	state *tls.ConnectionState
}

func (c secureConnection) ConnectionState() tls.ConnectionState { return *c.state }

func (c *connection) getConnection() *connection { return c }

func findConnection(accepted net.Conn) *connection {
	if returned, isReturned := accepted.(returnedConnection); isReturned {
		return returned.getConnection()
	}
	return &connection{Conn: accepted}
}

func (c *connection) wrapForReturn(state *tls.ConnectionState) net.Conn {
	if state != nil {
		return secureConnection{c, state}
	}
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// takeBack keeps what the previous owner has read ahead.
func (c *connection) takeBack(reader *bufio.Reader) {
	buffered, _ := reader.Peek(reader.Buffered()) // That needs no read.
	c.unread = slices.Concat(buffered, c.unread)
}

// CloseWrite lets net/http end a refusal without a reset.
func (c *connection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// isDisconnected reports whether either side has closed the socket. It reads nothing, and does not block.
func (c *connection) isDisconnected() bool {
	plain := c.Conn
	if secure, isSecure := plain.(*tls.Conn); isSecure {
		plain = secure.NetConn()
	}
	socket, isSocket := plain.(syscall.Conn)
	if !isSocket {
		return false
	}
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			events[0].Fd = int32(fd)
			_, _ = unix.Poll(events, 0) // The next call makes up for an interrupted one.
		})
	}
	return err != nil || events[0].Revents != 0
}

// lazyDeadline reaches the socket only before a system call, and only if it has moved by more than 1/slackDivisor
// of the timeout. Each change takes a lock on the runtime's timers.
type lazyDeadline struct{ expected, applied time.Time }

const slackDivisor = 64

func (d *lazyDeadline) apply(set func(time.Time) error) error {
	slack := max(time.Until(d.expected)/slackDivisor, 0)
	if !d.applied.Before(d.expected) && d.applied.Sub(d.expected) <= 2*slack {
		return nil
	}
	d.applied = d.expected.Add(slack)
	return set(d.applied)
}
