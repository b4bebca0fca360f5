package clustermap

import (
	"fmt"
	"iter"
	"slices"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// Incarnation identifies one start of a node process, and so one memory. 0 is no process.
type Incarnation uint64

func (i Incarnation) String() string { return fmt.Sprintf("%016x", uint64(i)) }

// MemberState is what the cluster has decided about a process.
type MemberState uint8

const (
	// Up members may be given shards.
	Up MemberState = iota
	// Down members are suspected. They may be alive and hold acknowledged writes.
	Down
	// Dead members have provably ended, or were declared to have. The state is final.
	Dead
)

func (s MemberState) String() string {
	switch s {
	case Up:
		return "up"
	case Down:
		return "down"
	}
	return "dead"
}

// Identity is what a process says about itself when it joins.
type Identity struct {
	Incarnation    Incarnation
	ID, Rack, Feed string
	// Address is what peers and clients dial. Endpoint is the IP address and port that it resolved
	// to, which only one live process with the same KernelID can hold.
	Address, Endpoint string
	// Version is a result of clusterversion.TagBuild.
	Version string
	// KernelID is the machine's boot ID and the process's network namespace, or "" if they are unknown. It needs V5.
	KernelID string
	// Capacity needs V5 too.
	Capacity Capacity `json:",omitzero"`
}

// GetSupportedVersion returns the highest cluster version that the process supports.
func (i *Identity) GetSupportedVersion() clusterversion.Version {
	_, supported := clusterversion.ParseBuild(i.Version)
	return supported
}

// GetNode returns the node that the process runs as, with TypicalWeight.
func (i *Identity) GetNode() Node { return Node{i.ID, i.Rack, i.Feed, TypicalWeight} }

// Member is a process in the map.
type Member struct {
	Identity
	State MemberState
	// IsDraining members hand their shards over and get no new ones.
	IsDraining bool
	// IsDecommissioned members were drained by an operator or have retired, and leave the map once collected.
	IsDecommissioned bool
	// IsCollected is set once a dead member's log segments are deleted.
	IsCollected bool
	// IsQuarantined members have just failed repeatedly or partially. For some seconds they get
	// only the roles that no other member can fill.
	IsQuarantined bool
	// IsDegraded members delay their frames. They stay followers, but own only what no other replica can. It needs V5.
	IsDegraded bool
}

// IsAvailable reports whether the member may be given shards.
func (m *Member) IsAvailable() bool { return m.State == Up && !m.IsDraining }

// MaxDrainedIDCount bounds Map.DrainedIDs.
const MaxDrainedIDCount = 1024

// Map is one version of the cluster map. It is immutable once it has been shared.
type Map struct {
	ClusterID  string
	Version    uint64
	Controller Incarnation
	// ClusterVersion is what nodes may send and store, and so also the format version of the map.
	// A field of a later version is not encoded, and must be zero.
	ClusterVersion clusterversion.Version
	// CreatedMs is the Unix time at which the cluster first placed its shards, or 0 if that was before V3.
	CreatedMs int64
	// EpochTimeMs is the Unix time from which the next cold start counts the epochs to skip: that of the last
	// cold start or restore, or 0.
	EpochTimeMs int64
	// EpochSkips has those of the last cold starts, in order. It is shared between clones.
	EpochSkips []EpochSkip
	// Timelines has one for each cold start and restore since V5.
	Timelines record.Timelines
	// IsRestored marks a cluster that a restore has created with V5.
	IsRestored bool
	// IsInSync is the commit policy of Settings, or else of the controller that wrote this version.
	IsInSync bool
	// Settings is set by the first update at V5.
	Settings settings.Record
	// Members is sorted by ID, and within an ID by the order of joining.
	Members     []Member
	Shards      []Shard
	LossReports []LossReport
	Target      Target
	// EarlierQuorums has those of earlier maps that may still have a majority. It is shared between clones.
	EarlierQuorums []Quorum
	// DrainedIDs has the last MaxDrainedIDCount nodes that an operator has drained with V5, oldest first. Their
	// later processes get no shards either. It is shared between clones.
	DrainedIDs []string
	// Requests needs V6.
	Requests RequestLog `json:",omitzero"`
	// StoppedFor is the ID of the standby for which the cluster has stopped, or "". Once set, it never changes.
	StoppedFor string
	// Source is zero unless the cluster was created as a standby, which needs V5.
	Source Source `json:",omitzero"`
	// Origin is zero unless a restore has created the cluster with V6, and not as a standby.
	Origin Origin `json:",omitzero"`

	memberIndexes map[Incarnation]int
	// getEncoding is set only by WithSharedEncoding.
	getEncoding func() (Stored, error)
}

// IndexMembers must be called after a change to the length or order of Members.
func (m *Map) IndexMembers() {
	m.memberIndexes = make(map[Incarnation]int, len(m.Members))
	for index := range m.Members {
		m.memberIndexes[m.Members[index].Incarnation] = index
	}
}

// FindMember returns the member with the given incarnation, or nil.
func (m *Map) FindMember(incarnation Incarnation) *Member {
	if index, ok := m.memberIndexes[incarnation]; ok {
		return &m.Members[index]
	}
	return nil
}

// GetMemberIndex returns the index of incarnation in Members, or NoNode.
func (m *Map) GetMemberIndex(incarnation Incarnation) int {
	if incarnation != 0 {
		if index, ok := m.memberIndexes[incarnation]; ok {
			return index
		}
	}
	return NoNode
}

// FindNode returns the newest member with the given node ID, or nil.
func (m *Map) FindNode(id string) *Member {
	for index := len(m.Members) - 1; index >= 0; index-- {
		if m.Members[index].ID == id {
			return &m.Members[index]
		}
	}
	return nil
}

// IsNewest reports whether Members[index] is the newest incarnation of its node.
func (m *Map) IsNewest(index int) bool {
	return index+1 == len(m.Members) || m.Members[index+1].ID != m.Members[index].ID
}

// NewestMembers iterates over the newest incarnation of each node, in the order of their IDs.
func (m *Map) NewestMembers() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for index := range m.Members {
			if m.IsNewest(index) && !yield(&m.Members[index]) {
				return
			}
		}
	}
}

// GetState returns the state of incarnation. Only dead members leave the map.
func (m *Map) GetState(incarnation Incarnation) MemberState {
	if member := m.FindMember(incarnation); member != nil {
		return member.State
	}
	return Dead
}

// CountOtherAvailable counts the members, other than excluded, that may be given shards.
func (m *Map) CountOtherAvailable(excluded Incarnation) (count int) {
	for index := range m.Members {
		if member := &m.Members[index]; member.IsAvailable() && member.Incarnation != excluded {
			count++
		}
	}
	return count
}

// GetNodeIDs returns the node IDs of the incarnations that are in the map.
func (m *Map) GetNodeIDs(incarnations ...Incarnation) []string {
	ids := make([]string, 0, len(incarnations))
	for _, incarnation := range incarnations {
		if member := m.FindMember(incarnation); member != nil {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// Clone returns a copy whose slices may be changed, except that Target and each Shard.Configs are
// still shared and must be replaced rather than changed in place.
func (m *Map) Clone() *Map {
	clone := *m
	clone.getEncoding = nil
	clone.Members, clone.Shards, clone.LossReports = slices.Clone(m.Members),
		slices.Clone(m.Shards), slices.Clone(m.LossReports)
	return &clone
}
