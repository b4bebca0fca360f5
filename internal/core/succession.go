package core

import (
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// candidateCount members after the controller are watched in advance, so that reports can go to
	// the next one without a dial. Each one found unreachable adds candidateGrowth more, so even a
	// cluster that has lost half its nodes finds a live one within a few timeouts.
	candidateCount  = 2
	candidateGrowth = 4
)

// succession decides whom this node watches, and to whom it reports.
type succession struct {
	// neighbors share an unsuperseded configuration with this process.
	neighbors map[clustermap.Incarnation]bool
	// incoming lists the shards that this process does not own, but is the next owner or the target owner of.
	incoming []record.ShardID
	// succeeded lists the shards that this process would take over at their owner's failure.
	succeeded []record.ShardID
	// isOwner says that this process owns a shard.
	isOwner bool
	// order lists the members in the order in which they would become the controller.
	order []*clustermap.Member
	// target is the first process in order that is reachable, which may be this one.
	target clustermap.Incarnation
}

// updateSuccession recomputes the succession for a new map.
func (c *Core) updateSuccession() {
	m, s := c.current.Map, &c.succession
	s.neighbors, s.incoming, s.isOwner = map[clustermap.Incarnation]bool{}, nil, false
	s.succeeded = c.listSucceededShards()
	node := m.Target.FindNode(c.config.Identity.ID)
	for index := range m.Shards {
		shard := &m.Shards[index]
		owner := shard.Current().Owner()
		s.isOwner = s.isOwner || owner == c.self
		if shard.Current().NextOwner == c.self ||
			owner != c.self && node != clustermap.NoNode && m.Target.Shards[index].Owner == node {
			s.incoming = append(s.incoming, record.ShardID(index))
		}
		for _, config := range shard.ListUnsuperseded() {
			// The next owner connects in advance, so that a planned move waits for no dial.
			if owner == c.self || config.NextOwner == c.self {
				for _, participant := range config.Participants() {
					s.neighbors[participant] = true
				}
				for _, learner := range config.Learners {
					s.neighbors[learner] = true
				}
			} else if config.HasParticipant(c.self) || slices.Contains(config.Learners[:], c.self) {
				s.neighbors[owner] = true
			}
		}
	}
	s.order = election.ListSuccession(m)
	c.chooseTarget()
}

// chooseTarget finds the process to report to, and watches exactly the peers that this node needs.
func (c *Core) chooseTarget() {
	s := &c.succession
	watched := map[clustermap.Incarnation]bool{}
	watch := func(process clustermap.Incarnation, address string) *peer.Link {
		watched[process] = true
		return c.peers.Watch(process, address)
	}
	s.target = c.findLiveMember(watch)
	if s.target == 0 {
		s.target = c.findRestartedMember(watch)
	}
	for _, member := range s.order {
		hasSameID := !c.isAdmitted && member.ID == c.config.Identity.ID && member.State == clustermap.Up
		isNeeded := s.neighbors[member.Incarnation] || s.target == c.self || hasSameID ||
			c.requests.IsDeclaring(member.Incarnation)
		if isNeeded && member.Incarnation != c.self && member.State != clustermap.Dead && !c.isPredecessor(member) {
			if link := watch(member.Incarnation, member.Address); hasSameID && link.IsConnected() {
				c.exit(fmt.Errorf("%w: %q runs at %s", ErrNodeIDInUse, member.ID, member.Address))
			}
		}
	}
	// A suspected member stays watched, so that it is taken back only when this link works again.
	c.peers.Unwatch(func(link *peer.Link) bool {
		return !watched[link.Incarnation] &&
			(!link.IsSuspected() || c.current.GetState(link.Incarnation) == clustermap.Dead)
	})
}

type watchFunc func(process clustermap.Incarnation, address string) *peer.Link

// findLiveMember returns the first member in the order that can act as the controller, or 0.
func (c *Core) findLiveMember(watch watchFunc) (found clustermap.Incarnation) {
	remainingCount := 1 + candidateCount
	for _, member := range c.succession.order {
		if remainingCount == 0 && found != 0 || member.State == clustermap.Dead {
			break
		}
		remainingCount = max(remainingCount-1, 0)
		isEligible := member.Incarnation == c.self
		if !isEligible && !c.isPredecessor(member) {
			link := watch(member.Incarnation, member.Address)
			isEligible = !link.IsSuspected() && (!link.IsBucketStalled() || !c.stalls.mayReplaceStalled)
		}
		switch {
		case found != 0:
		case isEligible:
			found = member.Incarnation
		default:
			remainingCount += candidateGrowth
		}
	}
	return found
}

// findRestartedMember returns the first new process at a member's address, or else this process.
// After a restart of the whole cluster, that is how the new processes find each other, whichever node
// now has which address.
func (c *Core) findRestartedMember(watch watchFunc) clustermap.Incarnation {
	for _, member := range c.succession.order {
		if member.Endpoint == c.config.Identity.Endpoint {
			return c.self
		}
		if member.Address == "" {
			continue // A restored cluster's first member never ran.
		}
		link := watch(member.Incarnation, member.Address)
		for hopCount := 0; link.Replacement != 0 && hopCount < len(c.succession.order); hopCount++ {
			if link.Replacement == c.self {
				return c.self
			}
			link = watch(link.Replacement, member.Address)
			if !link.IsSuspected() && c.current.FindMember(link.Incarnation) == nil {
				return link.Incarnation
			}
		}
	}
	return c.self
}

// isProbed has the controller probe the address of every member, and the controller candidates probe its own.
func (c *Core) isProbed(process clustermap.Incarnation) bool {
	s := &c.succession
	return s.target == c.self || process == s.target &&
		slices.ContainsFunc(s.order[:min(len(s.order), 1+candidateCount)], func(member *clustermap.Member) bool {
			return member.Incarnation == c.self
		})
}

// isPredecessor reports whether member has this process's node ID and endpoint, and so cannot be dialed.
func (c *Core) isPredecessor(member *clustermap.Member) bool {
	identity := &c.config.Identity
	return member.Incarnation != c.self && member.ID == identity.ID && member.Endpoint == identity.Endpoint
}
