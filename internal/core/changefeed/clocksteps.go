package changefeed

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
)

const (
	// The margin of a cursor for the present covers steps below minClockStepUs.
	minClockStepUs    = int64(time.Second / time.Microsecond)
	maxClockStepCount = 8
	// A cursor that starts further before a step is taken for one that was opened after it.
	maxCursorLeadUs = int64(time.Hour / time.Microsecond)
)

// clockSteps records when the cluster's time was set back. With an earlier release or cluster version, a cursor
// for the present can start a stalled shard at a time, and later writes may then have an earlier one.
type clockSteps struct {
	lastTimeUs int64
	steps      []clockStep
}

type clockStep struct{ fromUs, toUs int64 }

func (c *clockSteps) observeTime(nowUs int64) {
	if nowUs <= c.lastTimeUs-minClockStepUs {
		c.steps = append(c.steps[max(len(c.steps)+1-maxClockStepCount, 0):], clockStep{c.lastTimeUs, nowUs})
	}
	c.lastTimeUs = nowUs
}

// lowerOrigin starts a cursor for the present before the commit times of all writes since its opening.
func (c *clockSteps) lowerOrigin(origin *change.Origin) {
	for _, step := range c.steps {
		if leadUs := step.fromUs - origin.SinceUs; origin.IsPresent && 0 <= leadUs && leadUs < maxCursorLeadUs {
			origin.SinceUs = min(origin.SinceUs, step.toUs-2*minClockStepUs)
		}
	}
}
