package transport

import "golang.org/x/sys/unix"

// growBuffers lets sizeBytes pass in each direction between two iterations. The kernel tunes its buffers to the
// network's round trip, but an iteration of a saturated loop takes a thousand times as long. Without these options
// transfers are only slower. See journal/saturated-failovers.md.
func (s *Socket) growBuffers(sizeBytes int) {
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	// This leaves a larger receive buffer behind. SO_RCVBUF would end the tuning, and is capped at net.core.rmem_max.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}
