package transport

import (
	"slices"

	"golang.org/x/sys/unix"
)

// growBuffers lets sizeBytes pass in each direction between two iterations. The kernel tunes its buffers to the
// network's round trip, but an iteration of a saturated loop takes a thousand times as long. Without these options
// transfers are only slower. See journal/decisions/saturated-failovers.md.
func (s *Socket) growBuffers(sizeBytes int) {
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	// This leaves a larger receive buffer behind. SO_RCVBUF would end the tuning, and is capped at net.core.rmem_max.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

// readBackloggedPeers gives the peers their further reads in turn. It ends early, and writes the replies so far, if
// the iteration has lasted saturationInterval. A node that is silent for six times as long is marked down.
func (l *Loop) readBackloggedPeers() {
	for readCount := 1; readCount < maxPeerReadCount && len(l.backloggedPeers) > 0; readCount++ {
		l.backloggedPeers = slices.DeleteFunc(l.backloggedPeers, func(peer *Connection) bool { return !peer.read() })
		if l.readClock()-l.now > saturationInterval {
			l.writeDirty()
			break
		}
	}
	clear(l.backloggedPeers)
	l.backloggedPeers = l.backloggedPeers[:0]
}

// readBackloggedClients gives the busy clients, in turn, what the others have left of readBytes. Beside ten quiet
// clients, one with a backlog would otherwise get a tenth of that in each iteration.
func (l *Loop) readBackloggedClients() {
	for len(l.backloggedClients) > 0 {
		l.backloggedClients = slices.DeleteFunc(l.backloggedClients, func(client *Connection) bool {
			if client.isQueued || l.hasWaitingFrames || l.clientInputBytes+client.getReadBytes() > readBytes {
				return true
			}
			return !client.read()
		})
	}
	l.clientInputBytes = 0
}
