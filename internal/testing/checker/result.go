package checker

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// Class says what kind of promise a violation breaks.
type Class string

const (
	// Safety violations are wrong answers, lost writes, crashes, and failures to recover at all.
	Safety Class = "safety"
	// Timing violations are missed bounds, which an overloaded machine can also cause.
	Timing Class = "timing"
)

// maxViolationsPerFormat keeps one defect from burying the others.
const maxViolationsPerFormat = 10

// Violation is a broken promise.
type Violation struct {
	Class Class  `json:"class"`
	Text  string `json:"text"`
}

// Figure is a measurement.
type Figure struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Result is the verdict on a run, which passed if ViolationCount is 0.
type Result struct {
	Figures []Figure `json:"figures"`
	// Violations holds the first few of each kind.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
}

// reporter logs events as they happen and collects the Result. It is safe for concurrent use.
type reporter struct {
	output io.Writer

	mutex        sync.Mutex
	result       Result
	formatCounts map[string]int
}

func newReporter(output io.Writer) *reporter {
	return &reporter{output: output, formatCounts: map[string]int{}}
}

// printLine requires r.mutex. The time is in UTC, like the nodes' logs and the histories.
func (r *reporter) printLine(text string) {
	fmt.Fprintln(r.output, time.Now().UTC().Format("15:04:05.000"), text)
}

func (r *reporter) logEvent(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.printLine(fmt.Sprintf(format, arguments...))
}

func (r *reporter) addFigure(name, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	figure := Figure{name, fmt.Sprintf(format, arguments...)}
	r.result.Figures = append(r.result.Figures, figure)
	r.printLine("  " + name + ": " + figure.Value)
}

func (r *reporter) addViolation(class Class, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ViolationCount++
	if r.formatCounts[format]++; r.formatCounts[format] <= maxViolationsPerFormat {
		violation := Violation{class, fmt.Sprintf(format, arguments...)}
		r.result.Violations = append(r.result.Violations, violation)
		r.printLine(fmt.Sprintf("VIOLATION (%s): %s", class, violation.Text))
	}
}

// checkBound reports a measured duration, and a violation if it exceeds limit.
func (r *reporter) checkBound(name string, measured, limit time.Duration) {
	r.addFigure(name, "%v (limit %v)", roundDuration(measured), limit)
	if measured > limit {
		r.addViolation(Timing, "%s is %v, the limit is %v", name, roundDuration(measured), limit)
	}
}

func (r *reporter) getResult() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.result
}

func roundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}
