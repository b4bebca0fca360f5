package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// DeclareDead asks random nodes to declare p dead, whenever the map shows it as alive, until timeout has passed. It
// does not advance time. Like a careful operator, it uses --force only once p has ended.
func (c *Cluster) DeclareDead(p *Process, timeout time.Duration) {
	c.repeatDeclaration(p, timeout, func() bool { return p.isEnded || c.Settings.OutlivesDeclarations })
}

// ForceDead is DeclareDead with --force, which is a false statement while p runs.
func (c *Cluster) ForceDead(p *Process, timeout time.Duration) {
	c.repeatDeclaration(p, timeout, func() bool { return true })
}

func (c *Cluster) repeatDeclaration(p *Process, timeout time.Duration, isForced func() bool) {
	if timeout < 0 {
		return
	}
	if !c.checker.isDead(p) {
		request := status.Request{Action: status.ActionDeclareDead, Node: p.Node.ID, Force: isForced()}
		if request.Force {
			request.Incarnations = []uint64{uint64(p.Incarnation)}
		}
		c.sendOperatorRequest(request)
	}
	c.After(2*pollInterval, func() { c.repeatDeclaration(p, timeout-2*pollInterval, isForced) })
}

// recordDeclaration notes the processes to which request may apply.
func (c *Cluster) recordDeclaration(request status.Request) {
	for _, p := range c.processes {
		isSelected := len(request.Incarnations) == 0 || slices.Contains(request.Incarnations, uint64(p.Incarnation))
		if request.Action == status.ActionDeclareDead && p.Node.ID == request.Node && isSelected {
			p.isDeclared, p.isFalselyStated = true, p.isFalselyStated || request.Force && !p.isEnded
		}
	}
}

// maybeForgeRevalidation makes a heartbeat say that its sender's map was just revalidated, as if the sender were in a
// majority. Any process with a peer can thus outlive a false statement, and test the seals.
func (c *Cluster) maybeForgeRevalidation(frame *Frame) {
	const ageOffset, ageBytes = 4*8 + 4, 8
	if c.Settings.OutlivesDeclarations && frame.To.isFalselyStated && frame.Type == wire.FrameHeartbeat {
		clear(frame.Payload[ageOffset : ageOffset+ageBytes])
	}
}

// Reboot is Restart with a new boot ID, so that the equal endpoint is no proof of death.
func (n *Node) Reboot() *Process {
	n.bootCount++
	return n.Restart()
}

func (n *Node) getKernelID() string { return fmt.Sprint("boot ", n.bootCount) }

// mayServeWhenDead reports whether P2 exempts p. It must be in a majority that has missed its death, and either a false
// statement has named a process of that majority, or its map is of cluster version 4.
func (k *checker) mayServeWhenDead(p *Process) bool {
	// A forged revalidation is passed on like any other.
	if !k.isDead(p) || k.Settings.OutlivesDeclarations && k.hasFalseStatement() {
		return k.isDead(p)
	}
	m := p.Core.GetMap()
	quorum := m.GetQuorum()
	majority := slices.DeleteFunc(k.findProcesses(quorum.Voters), func(voter *Process) bool {
		// A reply can follow the check of the lease by the timeout of a request.
		hasEnded := voter.isEnded && k.now-voter.history.lastIterationAt > leaseDuration+attemptTimeout
		return voter.Core == nil || hasEnded || voter.Core.GetMap().GetState(p.Incarnation) != clustermap.Up
	})
	isStated := slices.ContainsFunc(majority, func(voter *Process) bool { return voter.isFalselyStated })
	return len(majority) >= quorum.Majority && (isStated || p.isDeclared && m.ClusterVersion < clusterversion.V5)
}
