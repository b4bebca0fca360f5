package s3store

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSocketState returns the zero state for a closed connection.
func (c directConnection) readSocketState() (state socketState) {
	socket, err := c.SyscallConn()
	if err != nil {
		return state
	}
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = socketState{
				transferredBytes: info.Bytes_acked + info.Bytes_received,
				idleDuration:     time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
				hasPendingBytes:  info.Unacked > 0 || info.Notsent_bytes > 0,
			}
		}
	})
	return state
}
