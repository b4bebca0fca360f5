package clustermap

import (
	"cmp"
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

// Config is the membership of one epoch of a shard. Unused slots are 0.
type Config struct {
	Epoch record.Epoch
	// Replicas holds the owner, then the followers.
	Replicas [3]Incarnation
	// Witnesses has one or three entries under the in-sync commit policy, and none under quorum.
	Witnesses [3]Incarnation
	// Learners and NextOwner prepare a planned move. They count for no commit, read or recovery, so
	// they change without a new epoch, and only the current Config has them. The owner sends Learners
	// the log. NextOwner, which is a learner or a follower, warms its cache.
	Learners  [3]Incarnation
	NextOwner Incarnation
	// IsActive is set before the owner appends anything, so recovery may skip an inactive Config.
	IsActive bool
}

// Owner returns the replica that orders the shard's writes.
func (c *Config) Owner() Incarnation { return c.Replicas[0] }

// Followers returns the other two replicas.
func (c *Config) Followers() [2]Incarnation { return [2]Incarnation(c.Replicas[1:]) }

// IsInSync reports whether the commit policy is in-sync rather than quorum.
func (c *Config) IsInSync() bool { return c.Witnesses[0] != 0 }

// HasReplica reports whether incarnation is the owner or a follower.
func (c *Config) HasReplica(incarnation Incarnation) bool {
	return slices.Contains(c.Replicas[:], incarnation)
}

// HasParticipant reports whether incarnation is a replica or a witness.
func (c *Config) HasParticipant(incarnation Incarnation) bool {
	return c.HasReplica(incarnation) || slices.Contains(c.Witnesses[:], incarnation)
}

// CountWitnesses returns 0, 1 or 3.
func (c *Config) CountWitnesses() int {
	if index := slices.Index(c.Witnesses[:], 0); index >= 0 {
		return index
	}
	return len(c.Witnesses)
}

// Participants returns the replicas, then the witnesses.
func (c *Config) Participants() (participants [6]Incarnation) {
	copy(participants[:], c.Replicas[:])
	copy(participants[3:], c.Witnesses[:])
	return participants
}

// Shard is the configuration history of a shard.
type Shard struct {
	// Configs is in epoch order, and empty until the shard is first placed. A Config is kept until
	// a checkpoint ends in a later epoch, because its replicas' streams hold the log until then.
	// A superseded one also stands for any missing epochs after it, which had the same owner. Only
	// the last may be inactive. Other shards and maps can share the slice, so it is never changed in place.
	Configs []Config
	// DurableEpoch is the highest epoch known to have a durable point. Earlier epochs are
	// superseded: nothing in their replicas' or witnesses' memory is needed any more.
	DurableEpoch record.Epoch
}

var unplaced Config

// Current returns the newest Config, which is the zero Config before the shard is placed.
func (s *Shard) Current() *Config {
	if len(s.Configs) == 0 {
		return &unplaced
	}
	return &s.Configs[len(s.Configs)-1]
}

// LastActive returns the newest active Config, or the zero Config.
func (s *Shard) LastActive() *Config {
	for index := len(s.Configs) - 1; index >= 0; index-- {
		if s.Configs[index].IsActive {
			return &s.Configs[index]
		}
	}
	return &unplaced
}

// Unsuperseded returns the configurations whose participants' memory may still be needed.
func (s *Shard) Unsuperseded() []Config {
	configs := s.Configs
	for len(configs) > 0 && configs[0].Epoch < s.DurableEpoch {
		configs = configs[1:]
	}
	return configs
}

// CheckpointedThrough returns a position at or below which the tables make every entry redundant.
func (s *Shard) CheckpointedThrough() record.Position {
	if len(s.Configs) == 0 {
		return record.Position{}
	}
	return record.Position{Epoch: s.Configs[0].Epoch}
}

// LossReport records that Epoch began after both holders of a commit pair had died, so
// acknowledged writes after LastPosition may be missing.
type LossReport struct {
	Shard        record.ShardID
	Epoch        record.Epoch
	LastPosition record.Position
	TimeMs       int64
	// IsAcknowledged is set once an operator has dealt with the report.
	IsAcknowledged bool
	// FollowsDropped is set once the shard's previous report is no longer in the map.
	FollowsDropped bool
}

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
	// StoppedFor is the ID of the standby for which the cluster has stopped, or "". Once set, it never changes.
	StoppedFor string
	// Source is zero unless the cluster was created as a standby, which needs V5.
	Source Source `json:",omitzero"`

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

// HasLossReport reports whether a loss is recorded for the start of epoch.
func (m *Map) HasLossReport(shard record.ShardID, epoch record.Epoch) bool {
	return m.FindLossReport(shard, epoch) != nil
}

// FindLossReport returns the loss that is recorded for the start of epoch, or nil.
func (m *Map) FindLossReport(shard record.ShardID, epoch record.Epoch) *LossReport {
	index, isFound := slices.BinarySearchFunc(m.LossReports, LossReport{Shard: shard, Epoch: epoch}, CompareLossReports)
	if isFound {
		return &m.LossReports[index]
	}
	return nil
}

// TrimLossReports drops the oldest reports beyond maxCount. It keeps the last one of each shard, which a
// recovery may be waiting for, and whose FollowsDropped is the only evidence of the others.
func (m *Map) TrimLossReports(maxCount int) {
	reports := m.LossReports
	if len(reports) <= maxCount {
		return
	}
	var candidates []int
	for index := range len(reports) - 1 {
		if reports[index].Shard == reports[index+1].Shard {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(reports[a].TimeMs, reports[b].TimeMs) })
	isDropped := make([]bool, len(reports))
	for _, index := range candidates[:min(len(reports)-maxCount, len(candidates))] {
		isDropped[index], reports[index+1].FollowsDropped = true, true
	}
	m.LossReports = reports[:0]
	for index, report := range reports {
		if !isDropped[index] {
			m.LossReports = append(m.LossReports, report)
		}
	}
}

// CompareLossReports is the order of Map.LossReports: by shard, then epoch.
func CompareLossReports(a, b LossReport) int {
	if a.Shard != b.Shard {
		return int(a.Shard) - int(b.Shard)
	}
	return int(a.Epoch) - int(b.Epoch)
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
