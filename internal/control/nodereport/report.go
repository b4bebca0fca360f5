// Package nodereport defines what a node tells the controller. The node's components fill a Report,
// and membership, the controller and status read it, so none of them imports another.
package nodereport

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
)

// Report is everything that a node asks of the controller. Each one is complete, so a lost report
// needs no retry and a new controller needs no state from the old one.
type Report struct {
	// Join is set until the node finds itself in the map.
	Join *clustermap.Identity `json:",omitzero"`
	// Identity is set while the map lacks a part of it, which version 4 cannot store.
	Identity *clustermap.Identity `json:",omitzero"`
	// Replaces and Displaces name the members with the sender's node ID and endpoint, in a map that the sender held
	// while it held that endpoint. The first have its KernelID too, and so are provably dead. The others may
	// be running on another machine with the same address.
	Replaces, Displaces []clustermap.Incarnation `json:",omitzero"`
	// MapController is the controller in the sender's map.
	MapController clustermap.Incarnation

	Reachable, Suspected []clustermap.Incarnation `json:",omitzero"`
	// Late names the peers, in either list or none, that have been silent for peer.LateTimeout.
	Late []clustermap.Incarnation `json:",omitzero"`
	// SlowFrom and SlowTo name the peers from and to which frames take a second or more.
	SlowFrom, SlowTo []clustermap.Incarnation `json:",omitzero"`
	// BlockedFrom names the peers from which only parts of one frame have arrived for a second or more.
	BlockedFrom []clustermap.Incarnation `json:",omitzero"`
	// DelayedFrom names the peers from which a heartbeat has recently taken longer than a request should.
	DelayedFrom []clustermap.Incarnation `json:",omitzero"`
	// SlowShardWriteRate is the writes a second that the sender accepts for its shards with slow links to both
	// followers. It is nil if there is no such shard, or if the sender's processors or recoveries may be the cause.
	SlowShardWriteRate *float64 `json:",omitempty"`
	// Undialable names the peers that run, but do not answer at their addresses.
	Undialable []clustermap.Incarnation `json:",omitzero"`
	// Redirected names the processes that report to the sender because they cannot reach the controller.
	Redirected      []clustermap.Incarnation `json:",omitzero"`
	IsBucketStalled bool                     `json:",omitzero"`
	// IsBucketUnreachable says that the stall is not from load, since the sender's probes fail.
	IsBucketUnreachable bool `json:",omitzero"`
	// IsSaturated says that the sender's event loop has almost no idle time.
	IsSaturated bool `json:",omitzero"`
	// IsSaturatedInFailover says that the sender lacks processor time, soon after a member's failure. Takeovers and
	// new followers then need that time, and each further epoch would add to their work.
	IsSaturatedInFailover bool `json:",omitzero"`
	// IsStopping asks for a drain. IsStopped says that the sender has written its clean seal.
	IsStopping, IsStopped bool `json:",omitzero"`
	// IsHandoffOverdue says that a stopping sender can no longer wait for learners and caches.
	IsHandoffOverdue bool `json:",omitzero"`
	// Drain, DeclareDead and DeclareFenced relay an operator's requests. DeclareDead states that the processes have
	// ended. DeclareFenced applies only to those that cannot hold a lease.
	Drain, DeclareDead, DeclareFenced []clustermap.Incarnation `json:",omitzero"`
	// Undrain relays the node IDs whose drain an operator ends.
	Undrain []string `json:",omitzero"`
	// DrainRequests replaces Drain and Undrain for requests with an ID, from cluster version 6 on.
	DrainRequests []DrainRequest `json:",omitzero"`
	// StopFor is the standby for which the sender has stopped, or was asked to, unless its map has a stop.
	StopFor string `json:",omitzero"`
	// Handover relays an operator's request to a standby.
	Handover record.Handover `json:",omitzero"`
	// AcknowledgedLosses relays an operator's acknowledgement of loss reports.
	AcknowledgedLosses []LossID `json:",omitzero"`
	// SettingFlags are the flags of a sender whose map has no settings, or would refuse them at its next start.
	SettingFlags settings.Assignments `json:",omitzero"`

	Shards []Shard `json:",omitzero"`
	// WarmShards lists the shards that the sender expects to own, and whose cache it has warmed.
	WarmShards []record.ShardID `json:",omitzero"`
	// RequestCounts has pairs of a shard ID and its requests since the previous report.
	RequestCounts [][2]uint32 `json:",omitzero"`
	// Loads has pairs of a shard ID and its average requests a second. It goes only to a new
	// controller, which must plan a failover before it can have an average of its own.
	Loads [][2]uint32 `json:",omitzero"`
	// Watermark, if one is due, says what the sender may still have of deleted accounts. Package erasure encodes it.
	Watermark []byte `json:",omitzero"`
	// Stats keeps the JSON name that nodes of cluster version 4 send.
	Stats status.NodeStats `json:"Figures"`
	Health
}

// DrainRequest is an operator's drain of a node, or its end. It applies only while the map's log lacks ID.
type DrainRequest struct {
	ID        record.RequestID
	Node      string
	IsUndrain bool `json:",omitzero"`
}

// LossID identifies a clustermap.LossReport.
type LossID struct {
	Shard record.ShardID
	Epoch record.Epoch
}

// Received is a Report at its receiver. It is immutable, so a task may read it.
type Received struct {
	*Report
	Sender     clustermap.Incarnation
	ReceivedAt time.Duration
}

// isFromOwner reports whether epoch is the shard's current one, and the sender its owner.
func (r *Received) isFromOwner(m *clustermap.Map, shard record.ShardID, epoch record.Epoch) bool {
	if int(shard) >= len(m.Shards) {
		return false
	}
	config := m.Shards[shard].Current()
	return config.Epoch == epoch && config.Owner() == r.Sender
}

// Set has at most one report of each sender, and is sorted by sender.
type Set []Received

// Search returns the index at which the report of sender is, or would be inserted.
func (s Set) Search(sender clustermap.Incarnation) (index int, isFound bool) {
	return slices.BinarySearchFunc(s, sender, func(report Received, sender clustermap.Incarnation) int {
		return cmp.Compare(report.Sender, sender)
	})
}

// Find returns the report of sender, or nil.
func (s Set) Find(sender clustermap.Incarnation) *Received {
	if index, isFound := s.Search(sender); isFound {
		return &s[index]
	}
	return nil
}

// CountMembers counts the senders that are in m.
func (s Set) CountMembers(m *clustermap.Map) (count int) {
	for _, report := range s {
		if m.FindMember(report.Sender) != nil {
			count++
		}
	}
	return count
}

// IndexShards returns, for each shard of m, its current owner's report about its current epoch, or nil.
func (s Set) IndexShards(m *clustermap.Map) []*Shard {
	indexed := make([]*Shard, len(m.Shards))
	for _, received := range s {
		for index := range received.Shards {
			if report := &received.Shards[index]; received.isFromOwner(m, report.Shard, report.Epoch) {
				indexed[report.Shard] = report
			}
		}
	}
	return indexed
}
