package sim

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// These invariants are the two halves of journal/decisions/one-lease.md: a process takes no request without a lease,
// and counts as dead only once it can have none. They use the true times at which processes adopted maps.

const leaseDuration = 4 * time.Second

// timedMap is a map and when it was committed or adopted.
type timedMap struct {
	*clustermap.Map
	at time.Duration
}

// checkAdoptedMap requires that a version has one content, on which both the leases and the epochs rest.
func (k *checker) checkAdoptedMap(p *Process, adopted *clustermap.Map) {
	isAdopted := func(m timedMap) bool {
		return m.Version == adopted.Version && m.Controller == adopted.Controller &&
			slices.Equal(m.Members, adopted.Members)
	}
	if adopted.HasNumberedNextVersion() && !p.usesCopiedBucket() && !slices.ContainsFunc(k.committedMaps, isAdopted) {
		k.failf("P4", "%v has adopted a map of version %d that was not committed", p, adopted.Version)
	}
}

// findEchoEnd returns until when p can have revalidated version to its peers.
func (k *checker) findEchoEnd(p *Process, version uint64) time.Duration {
	end := time.Duration(math.MaxInt64)
	if p.isEnded {
		end = p.history.lastIterationAt
	}
	if stream := k.getStream(p.Incarnation); stream.wasClean {
		end = min(end, stream.stoppedAt)
	}
	for _, adopted := range p.history.adoptedMaps {
		if adopted.Version > version {
			return min(end, adopted.at)
		}
	}
	return end
}

// findMajorityEnd returns until when most of the members that m shows as up can have revalidated it.
func (k *checker) findMajorityEnd(m *clustermap.Map) time.Duration {
	var ends []time.Duration
	for _, member := range m.Members {
		if member.State == clustermap.Up {
			ends = append(ends, k.findEchoEnd(k.byIncarnation[member.Incarnation], m.Version))
		}
	}
	if len(ends) == 0 {
		return 0
	}
	slices.Sort(ends)
	return ends[(len(ends)-1)/2]
}

// measureEviction returns for how long the bucket has not shown p as up, and the maps that precede that.
func (k *checker) measureEviction(p *Process) (time.Duration, []timedMap) {
	for index, committed := range slices.Backward(k.committedMaps) {
		if committed.GetState(p.Incarnation) == clustermap.Up {
			if index == len(k.committedMaps)-1 {
				break
			}
			return k.now - k.committedMaps[index+1].at, k.committedMaps[:index+1]
		}
	}
	return 0, nil
}

// mayHoldLease reports whether the bucket or a majority can have renewed the lease of p within leaseDuration.
func (k *checker) mayHoldLease(p *Process) bool {
	evictedFor, earlier := k.measureEviction(p)
	return evictedFor < leaseDuration || slices.ContainsFunc(earlier,
		func(m timedMap) bool { return k.findMajorityEnd(m.Map) > k.now-leaseDuration })
}

// mayHaveReadRolledBackMap reports whether a read within leaseDuration can have found the map of p as the newest,
// because the bucket had lost all later versions. No process can tell that from a read before their commit.
func (k *checker) mayHaveReadRolledBackMap(p *Process) bool {
	k.recordMapRollback()
	return k.mapCommits.rolledBackVersion == p.Core.GetMap().Version &&
		k.now-k.mapCommits.rolledBackUntil < leaseDuration
}

// hasLeases is false if the cluster has had version 4, whose quorums are others, or if revalidations are forged.
func (k *checker) hasLeases() bool {
	return k.Settings.ClusterVersion >= clusterversion.V5 && !k.Settings.OutlivesDeclarations
}

// mustRefuse reports whether p may give no result for a request that arrives now.
func (k *checker) mustRefuse(p *Process) bool {
	return k.hasLeases() && (p.Core.GetMap().GetState(p.Incarnation) != clustermap.Up ||
		!k.mayHoldLease(p) && !k.mayHaveReadRolledBackMap(p))
}

// checkFenced runs when the map counts a running process as dead. A statement needs no quorum, and a false one
// lets dead processes revalidate maps.
func (k *checker) checkFenced(p *Process) {
	if !k.hasLeases() {
		return
	}
	evictedFor, _ := k.measureEviction(p)
	if evictedFor < leaseDuration || !k.hasFalseStatement() && k.mayHoldLease(p) {
		k.failf("invariant", "the map counts %v as dead after %v of being down, but it may hold a lease", p, evictedFor)
	}
}

// checkRetiredQuorums requires that no majority can renew the lease of a process that is down, once the map has no
// earlier quorum. The delay of a declaration counts from then.
func (k *checker) checkRetiredQuorums() {
	if !k.hasLeases() || len(k.current.EarlierQuorums) > 0 || k.hasFalseStatement() {
		return
	}
	for _, member := range k.current.Members {
		if p := k.byIncarnation[member.Incarnation]; member.State == clustermap.Down && !p.isEnded {
			_, earlier := k.measureEviction(p)
			if slices.ContainsFunc(earlier, func(m timedMap) bool { return k.findMajorityEnd(m.Map) > k.now }) {
				k.failf("invariant", "map version %d has no earlier quorum, but a majority can renew the lease of %v",
					k.current.Version, p)
			}
		}
	}
}

func (k *checker) hasFalseStatement() bool {
	return slices.ContainsFunc(k.processes, func(p *Process) bool { return p.isFalselyStated })
}

// duplicateEndpoints starts other machines with the node IDs and addresses of targets, which are only cut off. The
// new boot IDs make that a false statement, which each makes about the other.
func (i *injector) duplicateEndpoints(targets []*Process) {
	for _, p := range targets {
		if n := p.Node; n.Process == p && !p.isEnded && i.checker.hasLeases() {
			i.Coverage[PathDuplicateEndpoint]++
			i.pause([]*Process{p})
			n.Disk, n.bootCount = n.Disk.Clone(), n.bootCount+1
			n.startProcess()
			i.repairs = append(i.repairs, p.Crash)
		}
	}
}

// recordDuplicates notes the false statements of a new process and of those that still run at its endpoint.
func (p *Process) recordDuplicates() {
	for _, other := range p.Node.listProcesses() {
		if other != p && !other.isEnded && other.address == p.address {
			p.isDeclared, p.isFalselyStated, other.isDeclared, other.isFalselyStated = true, true, true, true
		}
	}
}
