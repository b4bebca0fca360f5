package pipeline

import (
	"testing"
	"time"
)

const testStepBytes = 10

// windowLoad has pipelines that always have another step, and runs rounds in which all started steps end.
type windowLoad struct {
	Window
	now          time.Duration
	runningSizes []int64
}

// addPipeline returns the count of the bytes that it has started.
func (l *windowLoad) addPipeline(stepBytes int64, isUrgent bool) *int64 {
	var startedBytes int64
	var start func()
	start = func() {
		startedBytes += stepBytes
		l.runningSizes = append(l.runningSizes, stepBytes)
		l.acquire(stepBytes, isUrgent, start)
	}
	l.acquire(stepBytes, isUrgent, start)
	return &startedBytes
}

func (l *windowLoad) runRounds(count int, stepDuration time.Duration) {
	for range count {
		ending := l.runningSizes
		l.now, l.runningSizes = l.now+stepDuration, nil
		for _, sizeBytes := range ending {
			l.observeStep(sizeBytes, stepDuration, l.now)
			l.release(sizeBytes)
		}
	}
}

func (l *windowLoad) expectUsedBytes(t *testing.T, testCase string, expected int64) {
	t.Helper()
	if l.GetUsedBytes() != expected {
		t.Errorf("%s: %d bytes are in flight, expected %d", testCase, l.GetUsedBytes(), expected)
	}
}

func TestWindowFollowsDebtMemoryAndCongestion(t *testing.T) {
	l := &windowLoad{Window: NewWindow(testStepBytes, 32*testStepBytes)}
	l.addPipeline(testStepBytes, false)
	l.runRounds(10, time.Second)
	l.expectUsedBytes(t, "without debt", testStepBytes)
	l.addDebt(8 * testStepBytes * debtRoundCount)
	l.runRounds(10, time.Second)
	l.expectUsedBytes(t, "with some debt", 8*testStepBytes)
	l.addDebt(1000 * testStepBytes)
	l.runRounds(3, time.Second)
	l.expectUsedBytes(t, "with much debt", 32*testStepBytes)
	for range 5 {
		l.Yield(l.now)
		l.runRounds(1, yieldInterval/2)
		l.Yield(l.now)
		l.now += yieldInterval / 2
	}
	l.expectUsedBytes(t, "while flushes are late", testStepBytes)
	l.runRounds(6, time.Second)
	l.expectUsedBytes(t, "afterwards", 32*testStepBytes)
	l.runRounds(10, 2*maxStepDuration)
	l.expectUsedBytes(t, "on a slow link", testStepBytes)
}

func TestWindowIsSharedByBytes(t *testing.T) {
	for favorsOrdinary, urgentFactor := range map[bool]float64{false: shareFactor, true: 1.0 / shareFactor} {
		l := &windowLoad{Window: NewWindow(10*testStepBytes, 10*testStepBytes)}
		l.FavorsOrdinary = favorsOrdinary
		small, large := l.addPipeline(1, false), l.addPipeline(testStepBytes, false)
		var urgent []*int64
		for range 50 {
			urgent = append(urgent, l.addPipeline(testStepBytes, true))
		}
		l.runRounds(1000, time.Second)
		for name, share := range map[string]float64{
			"small steps, against large ones":  float64(*small) / float64(*large),
			"urgent steps, against the others": float64(*urgent[49]) * 50 / urgentFactor / float64(*small+*large),
		} {
			if share < 0.95 || share > 1.05 {
				t.Errorf("%s: got %.2f of their share, with FavorsOrdinary %t", name, share, favorsOrdinary)
			}
		}
	}
}
