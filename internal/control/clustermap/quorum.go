package clustermap

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
)

// Quorum has the processes whose echoes revalidate a map without the bucket, and so renew leases. A map keeps the
// quorums of earlier maps until they can have no majority any more. See journal/decisions/one-lease.md.
type Quorum struct {
	// LastVersion is the newest version of the map that has this quorum.
	LastVersion uint64
	// Voters of an earlier quorum omits those that are dead, or are known to have adopted a later version.
	Voters []Incarnation
	// Majority is the number of voters that revalidate a map.
	Majority int
}

// GetQuorum returns the quorum of m, which has the members that are up.
func (m *Map) GetQuorum() Quorum {
	if m.ClusterVersion < clusterversion.V5 {
		return m.getQuorumV4()
	}
	quorum := Quorum{LastVersion: m.Version}
	for index := range m.Members {
		if member := &m.Members[index]; member.State == Up {
			quorum.Voters = append(quorum.Voters, member.Incarnation)
		}
	}
	quorum.Majority = len(quorum.Voters)/2 + 1
	return quorum
}

// UpdateEarlierQuorums sets the EarlierQuorums of m, which will replace previous. getAdoptedVersion returns a version
// that a process has adopted, or 0. It reports whether a quorum of previous.EarlierQuorums has lost its majority.
func (m *Map) UpdateEarlierQuorums(previous *Map, getAdoptedVersion func(Incarnation) uint64) (hasRetired bool) {
	if m.ClusterVersion < clusterversion.V5 {
		return false
	}
	candidates := slices.Clone(previous.EarlierQuorums)
	if last, next := previous.GetQuorum(), m.GetQuorum(); last.Majority != next.Majority ||
		!slices.Equal(last.Voters, next.Voters) {
		candidates = append(candidates, last)
	}
	m.EarlierQuorums = nil
	for _, quorum := range candidates {
		quorum.Voters = slices.DeleteFunc(slices.Clone(quorum.Voters), func(voter Incarnation) bool {
			return m.GetState(voter) == Dead || getAdoptedVersion(voter) > quorum.LastVersion
		})
		if len(quorum.Voters) >= quorum.Majority {
			m.EarlierQuorums = append(m.EarlierQuorums, quorum)
		} else if quorum.LastVersion < previous.Version {
			hasRetired = true
		}
	}
	return hasRetired
}

// FencesDownMembers reports whether the members that m shows as down can no longer renew their leases.
func (m *Map) FencesDownMembers() bool {
	return len(m.EarlierQuorums) == 0 && len(m.FindSilentMajority()) == 0
}

// FindSilentMajority returns members that are down, and may renew each other's leases under an earlier map, or nil.
// Such a majority lasts until enough of them have returned or are dead.
func (m *Map) FindSilentMajority() []Incarnation {
	if m.ClusterVersion < clusterversion.V5 {
		return m.findSilentMajorityV4()
	}
	for _, quorum := range m.EarlierQuorums {
		silent := slices.DeleteFunc(slices.Clone(quorum.Voters), func(voter Incarnation) bool {
			return m.GetState(voter) != Down
		})
		if len(silent) >= quorum.Majority {
			return silent
		}
	}
	return nil
}

// IsEarlierVoter reports whether process may still vote in an earlier quorum.
func (m *Map) IsEarlierVoter(process Incarnation) bool {
	return slices.ContainsFunc(m.EarlierQuorums, func(quorum Quorum) bool {
		return slices.Contains(quorum.Voters, process)
	})
}

func appendQuorums(dst []byte, quorums []Quorum) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(quorums)))
	for _, quorum := range quorums {
		dst = codec.AppendUvarint(codec.AppendUint64(dst, quorum.LastVersion), uint64(quorum.Majority))
		dst = codec.AppendUvarint(dst, uint64(len(quorum.Voters)))
		for _, voter := range quorum.Voters {
			dst = codec.AppendUint64(dst, uint64(voter))
		}
	}
	return dst
}

func readQuorums(d *codec.Decoder) (quorums []Quorum) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		// An entry has at least a majority of voters, so the input bounds both counts.
		quorum := Quorum{LastVersion: d.ReadUint64(), Majority: d.ReadCount()}
		for voterCount := d.ReadCount(); voterCount > 0 && !d.Failed(); voterCount-- {
			quorum.Voters = append(quorum.Voters, Incarnation(d.ReadUint64()))
		}
		quorums = append(quorums, quorum)
	}
	return quorums
}
