package clustermap

import (
	"math"
	"time"
)

// announcedLeaseDuration is in every registration. A controller of the previous release lets
// --declare-dead-after wait for that long, and so never applies it to a process whose lease a majority can renew.
const announcedLeaseDuration = time.Duration(math.MaxInt64)

// getQuorumV4 counts every node that may run beyond a partition, whatever m says of it. A controller of the previous
// release checks no quorum, and relies on that.
func (m *Map) getQuorumV4() Quorum {
	quorum, nodeCount := Quorum{LastVersion: m.Version}, 0
	for member := range m.NewestMembers() {
		if member.State != Dead || !member.IsDecommissioned {
			nodeCount++
		}
		if member.State != Dead {
			quorum.Voters = append(quorum.Voters, member.Incarnation)
		}
	}
	quorum.Majority = nodeCount/2 + 1
	return quorum
}

// findSilentMajorityV4 knows no earlier quorum, and so misses a majority of a map that had fewer nodes.
func (m *Map) findSilentMajorityV4() (silent []Incarnation) {
	for index := range m.Members {
		if member := &m.Members[index]; member.State == Down {
			silent = append(silent, member.Incarnation)
		}
	}
	if len(silent) < m.getQuorumV4().Majority {
		return nil
	}
	return silent
}
