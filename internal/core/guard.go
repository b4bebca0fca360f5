package core

import (
	"cmp"
	"errors"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/bucketguard"
	"github.com/wuhollow/qshard/internal/core/peer"
)

// VerifyPeer must succeed before the driver accepts a connection that a peer has dialed. See
// bucketguard.Guard.VerifyPeer.
func (c *Core) VerifyPeer(from clustermap.Incarnation, done func(error)) {
	c.guard.VerifyPeer(from, done)
}

// HandleIncompatiblePeer follows the HandleDialResult of a dial that reached a process of this cluster
// with another bucket or peer protocol. A process that has not joined holds nothing, and ends: it
// would otherwise take the running members for failed ones, and replace them.
func (c *Core) HandleIncompatiblePeer(to clustermap.Incarnation, cause error) {
	if err := c.guard.RecordIncompatiblePeer(to, cause); err != nil && !c.isAdmitted {
		c.exit(err)
	}
}

// guardedNetwork dials only processes that share this one's bucket.
type guardedNetwork struct {
	peer.Network
	core *Core
}

func (n guardedNetwork) Dial(to clustermap.Incarnation, address string) {
	n.core.VerifyPeer(to, func(err error) {
		if err != nil {
			isUnregistered := errors.Is(err, clustermap.ErrUnregistered)
			n.core.HandleDialResult(to, isUnregistered, 0)
			if isUnregistered {
				n.core.handleUnregisteredReplacement(address)
			}
			return
		}
		n.Network.Dial(to, address)
	})
}

// handleUnregisteredReplacement follows the discovery that a process of this cluster, but of another bucket, runs at
// a member's address. Only a process that reaches no member looks there, so its bucket is an earlier copy.
func (c *Core) handleUnregisteredReplacement(address string) {
	for index := range c.current.Members {
		if member := &c.current.Members[index]; member.Address == address && !c.isAdmitted {
			c.HandleIncompatiblePeer(member.Incarnation, bucketguard.ErrOtherBucket)
		}
	}
}

// tickGuard lets idle nodes learn of a map fault from the controller, which reads the map even when idle.
func (c *Core) tickGuard() {
	if c.current.Controller != c.self && c.peers.Get(c.current.Controller).IsBucketStalled() {
		c.guard.RequestCheck()
	}
	c.guard.Tick()
	c.host.SetWriteRefusal(cmp.Or(c.guard.GetMapFault(), c.permits.CheckWritable()))
}
