package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/format/record"
)

// An operator can declare any process dead that is down. One that has lost its peers and the bucket cannot learn
// of that, so it stops giving results before a declaration can apply. Either contact suffices, so that reads
// outlast an outage of the bucket. See journal/paused-replicas-declared-dead.md.
const (
	// isolationTimeout is for how long a process gives results after its last contact.
	isolationTimeout = 4 * time.Second
	// declarationDelay adds the time in which a process that has peers learns that it is down.
	declarationDelay = isolationTimeout + time.Second
)

var errIsolated = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"this node may have been declared dead: it was paused, or cut off from its peers and the bucket")

// isolation tracks this process's contact with the rest of the cluster. A contact counts from the time of the
// request, so neither a pause nor a delayed reply can prolong it.
type isolation struct {
	// lastContact is the start of the last round that its peers completed, or of a map read that renews the lease.
	lastContact clockReading
	// A round is complete once the peers have echoed heartbeats that were sent after roundStart.
	roundStart clockReading
}

func (i *isolation) recordContact(start clockReading) {
	if start.monotonic >= i.lastContact.monotonic {
		i.lastContact = start
	}
}

// tickIsolation completes a round without peers that are too few to take over a shard. A process that is down
// needs all of them, because only its reports to the controller prevent its declaration.
func (c *Core) tickIsolation() {
	i, missingCount := &c.isolation, 0
	for process := range c.succession.watched {
		isUp := c.current.GetState(process) == clustermap.Up
		if isUp && !c.peers.Get(process).HasEchoedSince(i.roundStart.monotonic) {
			missingCount++
		}
	}
	if missingCount == 0 || missingCount < placement.MinReplicaCount && c.current.GetState(c.self) != clustermap.Down {
		i.recordContact(i.roundStart)
		i.roundStart = c.readClocks()
	}
}

// isRoundLate reports whether this process must read the map to keep its contact.
func (c *Core) isRoundLate() bool {
	return c.succession.isOwner && c.readClocks().isAfter(c.isolation.roundStart, isolationTimeout/4)
}

func (c *Core) getDeclarationDelay() time.Duration {
	if c.config.DisableIsolationTimeout {
		return 0
	}
	return declarationDelay
}

func (c *Core) checkIsolation() *record.Error {
	if !c.config.DisableIsolationTimeout && c.readClocks().isAfter(c.isolation.lastContact, isolationTimeout) {
		return errIsolated
	}
	return nil
}
