package clustermap

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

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

// GetLastActive returns the newest active Config, or the zero Config.
func (s *Shard) GetLastActive() *Config {
	for index := len(s.Configs) - 1; index >= 0; index-- {
		if s.Configs[index].IsActive {
			return &s.Configs[index]
		}
	}
	return &unplaced
}

// ListUnsuperseded returns the configurations whose participants' memory may still be needed.
func (s *Shard) ListUnsuperseded() []Config {
	configs := s.Configs
	for len(configs) > 0 && configs[0].Epoch < s.DurableEpoch {
		configs = configs[1:]
	}
	return configs
}

// GetCheckpointedPosition returns a position at or below which the tables make every entry redundant.
func (s *Shard) GetCheckpointedPosition() record.Position {
	if len(s.Configs) == 0 {
		return record.Position{}
	}
	return record.Position{Epoch: s.Configs[0].Epoch}
}
