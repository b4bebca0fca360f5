package transport

import "golang.org/x/sys/unix"

// growReceiveWindow lets sizeBytes arrive between two reads. The kernel tunes the window to the network's round
// trip, but a link carries only one window in each iteration of a saturated loop, which takes a thousand times as
// long. SO_RCVLOWAT leaves a larger buffer behind. SO_RCVBUF would end the tuning, and is capped at
// net.core.rmem_max. See journal/saturated-failovers.md.
func (s *Socket) growReceiveWindow(sizeBytes int) {
	// The option accepts every value on an open socket.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}
