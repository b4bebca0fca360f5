package aged

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

// ReportCommand merges the output of a run's generators into a timeline, latencies and the bucket's bill.
type ReportCommand struct {
	From  time.Time     `placeholder:"RFC3339" help:"Leave out the intervals that start before this time."`
	To    time.Time     `placeholder:"RFC3339" help:"Leave out the intervals that start at this time or later."`
	Step  time.Duration `default:"1m" help:"Length of a row, a multiple of the load's --interval."`
	Files []string      `arg:"" help:"The --output files of all generators."`
}

// period is the sum of all generators' intervals in a range of time.
type period struct {
	requests interval
	bucket   bucketUsage
}

func (p *period) add(line *interval) {
	p.requests.addRequests(line)
	if line.Bucket != nil {
		p.bucket.addSample(line)
	}
}

// Run implements the command.
func (c *ReportCommand) Run() error {
	w := os.Stdout
	total, rows, err := c.mergeFiles()
	if err != nil {
		return err
	}
	printLine(w, "%s write-class/s GETs/s", rowHeader)
	for _, row := range rows {
		if rates, _ := row.bucket.computeRates(); row.requests.countCalls() > 0 {
			printLine(w, "%s %13.1f %6.0f", row.requests.formatRow(), rates.countWriteClass(), rates.gets)
		}
	}
	total.requests.printSummary(w)
	total.bucket.printSummary(w, total.requests.getGroup(groupReads).Count)
	return nil
}

// mergeFiles returns the whole range of time, and its steps in order.
func (c *ReportCommand) mergeFiles() (total *period, rows []*period, err error) {
	if c.Step <= 0 {
		return nil, nil, fmt.Errorf("--step is %v, expected a positive duration", c.Step)
	}
	total, steps := &period{}, map[time.Time]*period{}
	addToStep := func(at time.Time, line *interval) {
		start := at.Truncate(c.Step).UTC()
		if steps[start] == nil {
			steps[start] = &period{requests: interval{Time: start}}
		}
		steps[start].add(line)
	}
	for _, path := range c.Files {
		err = errors.Join(err, readIntervals(path, func(line *interval) {
			// A sample at a boundary also ends the period before it.
			previous := line.Time
			if line.Bucket != nil {
				previous = previous.Add(-1)
			}
			if line.Time.Before(c.From) || !c.To.IsZero() && !previous.Before(c.To) {
				return
			}
			total.add(line)
			addToStep(line.Time, line)
			if line.Bucket != nil {
				addToStep(previous, line)
			}
		}))
	}
	if err == nil && total.requests.countCalls() == 0 {
		err = errors.New("the files have no request between --from and --to")
	}
	return total, slices.SortedFunc(maps.Values(steps), func(a, b *period) int {
		return a.requests.Time.Compare(b.requests.Time)
	}), err
}

func readIntervals(path string, visit func(*interval)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line interval
		if err := decoder.Decode(&line); err != nil {
			return fmt.Errorf("decode %s: %w", path, err)
		}
		visit(&line)
	}
	return nil
}

func appendIntervals(path string, lines []*interval) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	for _, line := range lines {
		err = errors.Join(err, json.NewEncoder(file).Encode(line))
	}
	return errors.Join(err, file.Close())
}
