// Package verdict collects the events, measurements and violations of a run.
package verdict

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

// Measurement is a measurement.
type Measurement struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Result is the verdict on a run, which passed if ViolationCount is 0.
type Result struct {
	Measurements []Measurement `json:"figures"`
	// Violations holds the first few of each kind.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
}

// Reporter logs events as they happen and collects the Result. It is safe for concurrent use.
type Reporter struct {
	output io.Writer

	mutex        sync.Mutex
	result       Result
	formatCounts map[string]int
}

// NewReporter returns a Reporter that prints to output.
func NewReporter(output io.Writer) *Reporter {
	return &Reporter{output: output, formatCounts: map[string]int{}}
}

// printLine requires r.mutex. The time is in UTC, like the nodes' logs and the histories.
func (r *Reporter) printLine(text string) {
	fmt.Fprintln(r.output, time.Now().UTC().Format("15:04:05.000"), text)
}

// LogEvent prints a line with the time.
func (r *Reporter) LogEvent(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.printLine(fmt.Sprintf(format, arguments...))
}

// AddMeasurement records a measurement.
func (r *Reporter) AddMeasurement(name, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measurement := Measurement{name, fmt.Sprintf(format, arguments...)}
	r.result.Measurements = append(r.result.Measurements, measurement)
	r.printLine("  " + name + ": " + measurement.Value)
}

// AddViolation fails the run.
func (r *Reporter) AddViolation(class Class, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ViolationCount++
	r.formatCounts[format]++
	if r.formatCounts[format] <= maxViolationsPerFormat {
		r.keepViolation(Violation{class, fmt.Sprintf(format, arguments...)})
	}
}

// keepViolation requires r.mutex.
func (r *Reporter) keepViolation(violation Violation) {
	r.result.Violations = append(r.result.Violations, violation)
	r.printLine(fmt.Sprintf("VIOLATION (%s): %s", violation.Class, violation.Text))
}

// CheckBound reports a measured duration, and a violation if it exceeds limit.
func (r *Reporter) CheckBound(name string, measured, limit time.Duration) {
	r.AddMeasurement(name, "%v (limit %v)", RoundDuration(measured), limit)
	if measured > limit {
		r.AddViolation(Timing, "%s is %v, the limit is %v", name, RoundDuration(measured), limit)
	}
}

// AddResult includes the result of an earlier process.
func (r *Reporter) AddResult(earlier Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Measurements = append(r.result.Measurements, earlier.Measurements...)
	r.result.ViolationCount += earlier.ViolationCount
	for _, violation := range earlier.Violations {
		r.keepViolation(violation)
	}
}

// GetResult returns the verdict so far.
func (r *Reporter) GetResult() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.result
}

// RoundDuration drops the digits that no report needs.
func RoundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}
