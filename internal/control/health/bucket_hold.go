package health

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// minProblemDuration is how long the gauges can take to recognize a fault that affects only some requests.
	minProblemDuration = 15 * time.Second
	// Between views that are at most maxViewInterval apart, a healthy bucket's confirmations do not expire.
	maxViewInterval = 2 * time.Second
)

// BucketProblemHold keeps a problem of the bucket that blocks a stop listed for minProblemDuration after it has
// appeared. At its onset an intermittent fault looks like a brief one that has ended, so the advice would reverse.
// A problem that has lasted longer clears at once. It is safe for concurrent use.
type BucketProblemHold struct {
	mutex sync.Mutex
	// The last view was at viewedAt. wasBlocked says that it had such a problem, and wasReady that nothing blocked.
	viewedAt             time.Duration
	wasBlocked, wasReady bool
	// problem was last seen at seenAt, and is listed until heldUntil.
	problem           status.Problem
	seenAt, heldUntil time.Duration
}

func blocksStop(problem status.Problem) bool { return problem.BlocksStop }

func isBlockingBucketProblem(problem status.Problem) bool {
	return problem.BlocksStop && (problem.Kind == status.KindBucketErrors || problem.Kind == status.KindBucketSlow)
}

// extendProblems returns the problems of a view at now, and the held one if they have none of its sort.
func (h *BucketProblemHold) extendProblems(problems []status.Problem, now time.Duration) []status.Problem {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now = max(now, h.viewedAt) // Tasks can finish out of order.
	index, isReady := slices.IndexFunc(problems, isBlockingBucketProblem), !slices.ContainsFunc(problems, blocksStop)
	if index >= 0 {
		// An unanswered probe is normal after a start, or after a time without requests for the status.
		isFault := problems[index].Severity != status.SeverityUnknown ||
			h.wasReady && now-h.viewedAt <= maxViewInterval
		if isFault && !h.wasBlocked {
			h.heldUntil = now + minProblemDuration
		}
		h.problem, h.seenAt = problems[index], now
	} else if now < h.heldUntil {
		held := h.problem
		held.Summary = fmt.Sprintf("%.0f s ago: %s", (now - h.seenAt).Seconds(), held.Summary)
		held.Action = fmt.Sprintf("Wait up to %.0f s, to see whether the fault returns.", minProblemDuration.Seconds())
		problems = append(problems, held)
	}
	h.viewedAt, h.wasBlocked, h.wasReady = now, index >= 0, isReady
	return problems
}
