// Package quorum holds the two rules whose intersection is the safety argument: which replicas
// must hold an entry before it commits, and which must answer before a new epoch starts.
//
// A process answers a new owner only after it has adopted the new epoch, and from then on takes no
// part in older ones. Every set that satisfies Commit meets every set that satisfies IsSufficient,
// so the answers contain every committed entry and the old epoch can commit no more.
package quorum

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// WitnessQuorum is how many of the three witnesses store a mark, and how many a recovery asks.
const WitnessQuorum = 2

// Commit returns the highest value that at least one follower and every required follower has
// reached. The values are log indexes for writes, and confirmation rounds for reads. Under the
// quorum policy no follower is required; under in-sync, each is unless its mark is in force.
func Commit(reached [2]uint64, isRequired [2]bool) uint64 {
	committed := max(reached[0], reached[1])
	for follower, value := range reached {
		if isRequired[follower] {
			committed = min(committed, value)
		}
	}
	return committed
}

// IsMark reports whether a witness's counter says that the follower lags. Marks are odd and
// clears are even.
func IsMark(counter uint32) bool { return counter%2 == 1 }

// Evidence is what a recovery has learned.
type Evidence interface {
	// HasAnswered reports whether the process has adopted the new epoch and described its log.
	HasAnswered(clustermap.Incarnation) bool
	// GetMarkCounter returns the counter that a witness gave in its answer.
	GetMarkCounter(witness clustermap.Incarnation, epoch record.Epoch, follower int) uint32
	// IsPairRecovered reports whether both processes are dead and their sealed streams were read.
	IsPairRecovered(owner, follower clustermap.Incarnation) bool
}

// IsSufficient reports whether evidence covers every entry that config committed.
func IsSufficient(config *clustermap.Config, evidence Evidence) bool {
	coversEveryPair := true
	for slot, follower := range config.Followers() {
		if evidence.HasAnswered(follower) && config.IsInSync() && isUnmarked(config, slot, evidence) {
			return true
		}
		if !CoversPair(config.Owner(), follower, evidence) {
			coversEveryPair = false
		}
	}
	return coversEveryPair
}

// CoversPair reports whether evidence covers the entries that owner and follower both held.
func CoversPair(owner, follower clustermap.Incarnation, evidence Evidence) bool {
	return follower == 0 || evidence.HasAnswered(owner) || evidence.HasAnswered(follower) || evidence.IsPairRecovered(owner, follower)
}

// isUnmarked reports whether the highest counter of some two witnesses is not a mark. A mark in
// force is on two witnesses, so any two show it or a later clear.
func isUnmarked(config *clustermap.Config, follower int, evidence Evidence) bool {
	for index, first := range config.Witnesses {
		second := config.Witnesses[(index+1)%len(config.Witnesses)]
		if evidence.HasAnswered(first) && evidence.HasAnswered(second) &&
			!IsMark(max(evidence.GetMarkCounter(first, config.Epoch, follower), evidence.GetMarkCounter(second, config.Epoch, follower))) {
			return true
		}
	}
	return false
}

// FindInsufficient returns the newest of the earlier configurations that evidence does not cover,
// or nil. highestEpoch is the epoch of the highest log end seen. A log that ends in an epoch
// contains everything committed before it, so older configurations need no answers.
func FindInsufficient(earlier []clustermap.Config, highestEpoch record.Epoch, evidence Evidence) *clustermap.Config {
	for index := len(earlier) - 1; index >= 0; index-- {
		config := &earlier[index]
		if !IsSufficient(config, evidence) {
			return config
		}
		if highestEpoch >= config.Epoch {
			break
		}
	}
	return nil
}
