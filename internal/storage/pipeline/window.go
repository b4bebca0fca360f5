package pipeline

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxStepCount bounds the steps in a Window, and maxPipelineStepCount those of one pipeline. An urgent one may
	// have more, because an erasure has a small step for each retained checkpoint.
	maxStepCount         = 256
	maxPipelineStepCount = 16
	maxUrgentStepCount   = maxStepCount / 2
	// While both kinds wait, the favored one gets shareFactor times the bytes of the other.
	shareFactor = 3
	// A Window is large enough for a backlog once that takes debtRoundCount successive rounds of steps.
	debtRoundCount = 4
	// A step that takes over maxStepDuration has queued for a link or a processor. Alone it takes half as long.
	maxStepDuration = 5 * time.Second
	// initialUpperLimitFactor times minBytes is the ceiling before any step has ended.
	initialUpperLimitFactor = 8
	// yieldInterval separates two reductions by Yield.
	yieldInterval = time.Second
)

// Window bounds the bytes of the steps in flight, and so their memory and their rate. It is between minBytes and
// maxBytes: as large as the planned steps need, under a ceiling that follows the node's links and processors.
// A larger step runs alone. See journal/decisions/rewrite-window.md.
type Window struct {
	// FavorsOrdinary takes the larger share from the urgent steps.
	FavorsOrdinary bool

	minBytes, maxBytes, upperLimitBytes int64
	nextYieldAt                         time.Duration
	// debtBytes is the size of the planned steps that have not ended. peakDebtBytes is its maximum while any waits.
	debtBytes, peakDebtBytes int64

	stepCount int
	usedBytes int64

	urgent, ordinary fairQueue
	// urgentLeadBytes is what urgent steps have had beyond their share.
	urgentLeadBytes int64
}

// NewWindow returns a Window of minBytes to maxBytes.
func NewWindow(minBytes, maxBytes int64) Window {
	return Window{
		minBytes: minBytes, maxBytes: maxBytes, upperLimitBytes: min(initialUpperLimitFactor*minBytes, maxBytes),
	}
}

// fairQueue has the next step of each pipeline, and gives all pipelines equal bytes, by self-clocked fair queueing.
// So a small merge, which removes the most runs for its cost, does not wait for large ones.
type fairQueue struct {
	// steps are sorted by tag.
	steps   []waitingStep
	lastTag int64
}

type waitingStep struct {
	tag, sizeBytes int64
	start          func()
}

func (q *fairQueue) push(sizeBytes int64, start func()) {
	step := waitingStep{q.lastTag + sizeBytes, sizeBytes, start}
	index, _ := slices.BinarySearchFunc(q.steps, step.tag+1, func(other waitingStep, tag int64) int {
		return cmp.Compare(other.tag, tag)
	})
	q.steps = slices.Insert(q.steps, index, step)
}

func (q *fairQueue) pop() waitingStep {
	step := q.steps[0]
	q.steps, q.lastTag = slices.Delete(q.steps, 0, 1), step.tag
	return step
}

// GetUsedBytes returns the size of the steps in flight.
func (w *Window) GetUsedBytes() int64 { return w.usedBytes }

func (w *Window) getLimitBytes() int64 {
	return max(min(w.peakDebtBytes/debtRoundCount, w.upperLimitBytes), w.minBytes)
}

// Yield halves the ceiling, because more important work is late.
func (w *Window) Yield(now time.Duration) {
	if now >= w.nextYieldAt {
		w.upperLimitBytes, w.nextYieldAt = max(w.upperLimitBytes/2, w.minBytes), now+yieldInterval
	}
}

// observeStep doubles the ceiling in each round of fast steps that it has limited, and halves it in a slow one.
func (w *Window) observeStep(sizeBytes int64, duration, now time.Duration) {
	switch {
	case duration > maxStepDuration:
		w.upperLimitBytes = max(w.upperLimitBytes-sizeBytes/2, w.minBytes)
	case now >= w.nextYieldAt && w.peakDebtBytes/debtRoundCount > w.upperLimitBytes:
		w.upperLimitBytes = min(w.upperLimitBytes+sizeBytes, w.maxBytes)
	}
}

func (w *Window) addDebt(sizeBytes int64) {
	w.debtBytes += sizeBytes
	w.peakDebtBytes = max(w.peakDebtBytes, w.debtBytes)
}

// acquire calls start, possibly at once, when it is the step's turn and there is capacity. The holder must call
// release.
func (w *Window) acquire(sizeBytes int64, isUrgent bool, start func()) {
	if isUrgent {
		w.urgent.push(sizeBytes, start)
	} else {
		w.ordinary.push(sizeBytes, start)
	}
	w.startWaiting()
}

func (w *Window) release(sizeBytes int64) {
	if len(w.urgent.steps)+len(w.ordinary.steps) == 0 {
		w.peakDebtBytes = w.debtBytes
	}
	w.stepCount--
	w.usedBytes -= sizeBytes
	w.startWaiting()
}

func (w *Window) startWaiting() {
	for len(w.urgent.steps)+len(w.ordinary.steps) > 0 {
		isContended := len(w.urgent.steps) > 0 && len(w.ordinary.steps) > 0
		isUrgent := len(w.urgent.steps) > 0 && (!isContended || w.urgentLeadBytes <= 0)
		queue, leadFactor := &w.ordinary, int64(-1)
		if isUrgent {
			queue, leadFactor = &w.urgent, 1
		}
		if isUrgent == w.FavorsOrdinary {
			leadFactor *= shareFactor
		}
		hasCapacity := w.stepCount < maxStepCount && w.usedBytes+queue.steps[0].sizeBytes <= w.getLimitBytes()
		if w.stepCount > 0 && !hasCapacity {
			return
		}
		step := queue.pop()
		if isContended {
			w.urgentLeadBytes += leadFactor * step.sizeBytes
		} else {
			w.urgentLeadBytes = 0
		}
		w.stepCount++
		w.usedBytes += step.sizeBytes
		step.start()
	}
}
