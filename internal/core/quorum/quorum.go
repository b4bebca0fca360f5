package quorum

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Commit returns the highest value that enough participants of config have reached: both followers,
// or one follower and a majority of the witnesses. Without witnesses, one follower is enough. The
// values are log indexes for writes, and confirmation rounds for reads. Unused slots have 0.
func Commit(config *clustermap.Config, followers [2]uint64, witnesses [3]uint64) uint64 {
	low, high := min(followers[0], followers[1]), max(followers[0], followers[1])
	switch CountCommitWitnesses(config) {
	case 0:
		return high
	case 1:
		return findMedian(low, high, witnesses[0])
	}
	return findMedian(low, high, findMedian(witnesses[0], witnesses[1], witnesses[2]))
}

func findMedian(a, b, c uint64) uint64 { return max(min(a, b), min(max(a, b), c)) }

// CountCommitWitnesses returns how many witnesses of config stand in for one follower. They cannot
// stand in for the only follower, because no recovery starts from witnesses alone.
func CountCommitWitnesses(config *clustermap.Config) int {
	if !config.IsInSync() || config.Replicas[1] == 0 || config.Replicas[2] == 0 {
		return 0
	}
	return config.CountWitnesses()/2 + 1
}

// Status is what a recovery knows of a process. A higher value says more.
type Status uint8

const (
	// Silent processes may be alive, and may hold anything.
	Silent Status = iota
	// Dead processes hold nothing in memory.
	Dead
	// Sealed processes are dead, and the end of their sealed stream is known.
	Sealed
	// SealedCleanly processes also flushed their whole log before they ended.
	SealedCleanly
	// Stopped processes sealed cleanly, and a log end is known that covers all they held in the epoch. That
	// takes the owner's stream too, since a follower flushes nothing that is durable, or a witness's final answer.
	Stopped
	// Answered processes have adopted a later epoch and described what they hold.
	Answered
)

// ExpectStatus returns what a recovery can count on learning of a process in state.
func ExpectStatus(state clustermap.MemberState) Status {
	return [...]Status{clustermap.Up: Answered, clustermap.Down: Silent, clustermap.Dead: Sealed}[state]
}

// StatusFunc returns the status of a participant of epoch.
type StatusFunc func(process clustermap.Incarnation, epoch record.Epoch) Status

// Coverage says whether the answers reveal the entries that a configuration committed.
type Coverage uint8

const (
	// Insufficient coverage may miss an entry that a live process holds.
	Insufficient Coverage = iota
	// Lossy coverage misses only unflushed entries whose replicas are all dead.
	Lossy
	// Complete coverage misses none.
	Complete
)

// Assess returns how well the answers cover the entries that config committed.
func Assess(config *clustermap.Config, getStatus StatusFunc) Coverage {
	coverage, hasFollower := Complete, HasFollowerLog(config, getStatus)
	for _, follower := range config.Followers() {
		coverage = min(coverage, AssessPair(config, follower, getStatus))
	}
	commitCount := CountCommitWitnesses(config)
	if coverage == Complete || !hasFollower || commitCount == 0 {
		return coverage
	}
	unansweredCount, hasSilentWitness := 0, false
	for _, witness := range config.Witnesses[:config.CountWitnesses()] {
		if status := getStatus(witness, config.Epoch); status < Stopped {
			unansweredCount, hasSilentWitness = unansweredCount+1, hasSilentWitness || status == Silent
		}
	}
	switch {
	case unansweredCount < commitCount:
		return Complete
	case hasSilentWitness:
		// It may hold what a dead pair committed and never flushed.
		return Insufficient
	}
	return coverage
}

// HasFollowerLog reports whether the whole log of a follower of config is known, which leads to the base of
// every witness fragment. One that has stopped cleanly leaves its durable entries to the owner's stream.
func HasFollowerLog(config *clustermap.Config, getStatus StatusFunc) bool {
	for _, follower := range config.Followers() {
		if follower != 0 && getStatus(follower, config.Epoch) >= SealedCleanly &&
			AssessPair(config, follower, getStatus) == Complete {
			return true
		}
	}
	return false
}

// AssessPair returns how well the answers cover the entries that config's owner and follower both held.
func AssessPair(config *clustermap.Config, follower clustermap.Incarnation, getStatus StatusFunc) Coverage {
	if follower == 0 {
		return Complete
	}
	first, second := getStatus(config.Owner(), config.Epoch), getStatus(follower, config.Epoch)
	switch low, high := min(first, second), max(first, second); {
	case high >= Stopped, low >= Sealed && high == SealedCleanly:
		return Complete
	case low >= Sealed:
		return Lossy
	}
	return Insufficient
}

// AssessEarlier returns the lowest coverage of the earlier configurations, and the newest one that
// is Insufficient, if any. highestEpoch is the epoch of the highest log end seen. A log that ends in
// an epoch contains everything committed before it, so older configurations need no answers.
func AssessEarlier(
	earlier []clustermap.Config, highestEpoch record.Epoch, getStatus StatusFunc,
) (coverage Coverage, blocking *clustermap.Config) {
	coverage = Complete
	for index := len(earlier) - 1; index >= 0; index-- {
		config := &earlier[index]
		coverage = min(coverage, Assess(config, getStatus))
		if coverage == Insufficient {
			return coverage, config
		}
		if highestEpoch >= config.Epoch {
			break
		}
	}
	return coverage, nil
}
