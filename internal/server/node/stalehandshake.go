package node

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxHandshakeQueueTime leaves a handshake half of the time after which its dialer gives up. When all clients connect
// at once, the listener's queue otherwise grows until every handshake is completed just too late.
const maxHandshakeQueueTime = handshakeTimeout / 2

var errAbandoned = errors.New("the client has closed the connection before its handshake began")

// inspectQueued returns for how long the first bytes of a new connection have waited, and whether its dialer has left.
func inspectQueued(connection *net.TCPConn) (queueTime time.Duration, isAbandoned bool) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, true
	}
	// After a failure, the handshake itself finds out.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			queueTime = time.Duration(info.Last_data_recv) * time.Millisecond
			isAbandoned = info.State != unix.BPF_TCP_ESTABLISHED
		}
	})
	return queueTime, isAbandoned
}

func isHandshakeStale(connection *net.TCPConn) bool {
	queueTime, isAbandoned := inspectQueued(connection)
	return isAbandoned || queueTime > maxHandshakeQueueTime
}

// skipAbandonedHandshakes spares config the key exchange with a client that has left. HTTP clients have no common
// timeout, so one that still waits is served.
func skipAbandonedHandshakes(config *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if _, isAbandoned := inspectQueued(hello.Conn.(*net.TCPConn)); isAbandoned {
			return nil, errAbandoned
		}
		return config.GetConfigForClient(hello)
	}}
}
