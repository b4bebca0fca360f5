// Package guarantee restates the limits of docs/guarantees.md for the simulator and the black-box
// checker. It shares no code with package quorum, so a change there cannot weaken the check.
package guarantee

import (
	"slices"
	"time"
)

// ExplainWait returns why a shard may wait for its silent participants, or "" if it must recover.
// replicas has the owner, then the followers. A process that reaches the bucket is not silent.
func ExplainWait[Participant comparable](replicas, witnesses, silent []Participant) string {
	countAnswering := func(participants []Participant) (count int) {
		for _, participant := range participants {
			if !slices.Contains(silent, participant) {
				count++
			}
		}
		return count
	}
	switch replicaCount := countAnswering(replicas); {
	case replicaCount == 0:
		return "lost all replicas"
	case replicaCount >= len(replicas)-1 || !slices.Contains(silent, replicas[0]):
		return ""
	case len(witnesses) == 0:
		return "lost the owner and a follower, and had no witnesses"
	case 2*countAnswering(witnesses) <= len(witnesses):
		return "lost the owner, a follower and the majority of the witnesses"
	}
	return ""
}

// The promised times from an acknowledgement to the flush, and from an owner's death to the next write.
const (
	FlushDeadline    = 5 * time.Second
	FailoverDeadline = 15 * time.Second
)

// DefaultErasureDeadline is the default of the nodes' --erasure-delay.
const DefaultErasureDeadline = 30 * time.Minute

// GetErasureCompletionDeadline returns the time within which an erasure is complete. A delay of under 3 minutes leaves
// no time for the expiry of earlier PUTs, with the default of --bucket-idle-timeout.
func GetErasureCompletionDeadline(erasureDelay time.Duration) time.Duration {
	if erasureDelay >= 3*time.Minute {
		return erasureDelay
	}
	return erasureDelay + max(erasureDelay/6, 15*time.Second) + 20*time.Second
}
