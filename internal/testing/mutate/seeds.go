package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const simulatorCommand = "./cmd/qshard-sim"

// seedSearch runs random seeds, and no script or unit test, against mutations.
type seedSearch struct {
	workspace
	firstSeed, seedCount uint64
}

// outcome is one line of qshard-sim --json.
type outcome struct {
	Seed      uint64 `json:"seed"`
	TraceHash uint64 `json:"trace_hash"`
	Failure   string `json:"failure"`
}

// searchAll prints one line for each mutation. It fails for a survivor of classSafety.
func (s seedSearch) searchAll(ctx context.Context, mutations []mutation) error {
	packages, err := exec.CommandContext(ctx, "go", "list", "-deps", simulatorCommand).Output()
	if err != nil {
		return fmt.Errorf("listing the packages of %s: %w", simulatorCommand, err)
	}
	baseline, stop := iter.Pull2(s.runSeeds(ctx, mutation{name: "baseline"}))
	defer stop()
	expected := &outcomeCache{next: baseline}
	caught, survivors := map[ruleClass]int{}, map[ruleClass][]string{}
	for _, m := range mutations {
		if !m.isBuiltInto(strings.Fields(string(packages))) {
			fmt.Printf("%s\t%s\tnot simulated\n", m.name, m.getClass())
			continue
		}
		report, isCaught, err := findFailure(s.runSeeds(ctx, m), expected)
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		fmt.Printf("%s\t%s\t%s\n", m.name, m.getClass(), report)
		if isCaught {
			caught[m.getClass()]++
		} else {
			survivors[m.getClass()] = append(survivors[m.getClass()], m.name)
		}
	}
	for _, class := range ruleClasses {
		fmt.Printf("%s: seeds caught %d of %d simulated mutations\n",
			class, caught[class], caught[class]+len(survivors[class]))
	}
	if len(survivors[classSafety]) > 0 {
		return fmt.Errorf("%d seeds pass without these safety rules: %v", s.seedCount, survivors[classSafety])
	}
	return nil
}

// isBuiltInto reports whether packages, which are import paths, have each file that m changes.
func (m mutation) isBuiltInto(packages []string) bool {
	return !slices.ContainsFunc(m.edits, func(e edit) bool {
		suffix := "/qshard/" + path.Dir(path.Join("internal", e.file))
		return !slices.ContainsFunc(packages, func(name string) bool { return strings.HasSuffix(name, suffix) })
	})
}

// findFailure describes the first seed that fails only with the mutation. If there is none, it counts the seeds
// that the mutation changes: with none the simulator lacks a fault, and with many it may lack a check.
func findFailure(outcomes iter.Seq2[outcome, error], baseline *outcomeCache) (report string, isCaught bool, _ error) {
	runCount, changedCount := 0, 0
	for actual, err := range outcomes {
		if err != nil {
			return "", false, err
		}
		expected, err := baseline.get(runCount)
		if err != nil {
			return "", false, err
		}
		runCount++
		if actual.Failure != "" && expected.Failure == "" {
			message, _, _ := strings.Cut(actual.Failure, "\n")
			return fmt.Sprintf("caught after %d seeds\t%.250s", runCount, message), true, nil
		}
		if actual.TraceHash != expected.TraceHash {
			changedCount++
		}
	}
	return fmt.Sprintf("NOT CAUGHT\tit changes %d of %d seeds", changedCount, runCount), false, nil
}

// outcomeCache runs the seeds of the unchanged code once, and only as far as a mutation needs them.
type outcomeCache struct {
	next     func() (outcome, error, bool)
	outcomes []outcome
}

func (c *outcomeCache) get(index int) (outcome, error) {
	for len(c.outcomes) <= index {
		next, err, hasNext := c.next()
		if err != nil || !hasNext {
			return outcome{}, errors.Join(fmt.Errorf("the unchanged code ran only %d seeds", len(c.outcomes)), err)
		}
		if next.Failure != "" {
			fmt.Fprintln(os.Stderr, "ignoring a seed that fails without a mutation:", next.Failure)
		}
		c.outcomes = append(c.outcomes, next)
	}
	return c.outcomes[index], nil
}

// runSeeds builds the simulator with m, and yields the outcomes in the order of the seeds.
func (s seedSearch) runSeeds(ctx context.Context, m mutation) iter.Seq2[outcome, error] {
	return func(yield func(outcome, error) bool) {
		if err := s.streamOutcomes(ctx, m, func(next outcome) bool { return yield(next, nil) }); err != nil {
			yield(outcome{}, err)
		}
	}
}

func (s seedSearch) streamOutcomes(ctx context.Context, m mutation, handle func(outcome) (hasMore bool)) error {
	binary := filepath.Join(s.directory, m.name)
	if err := s.build(ctx, m, simulatorCommand, binary); err != nil {
		return err
	}
	defer os.Remove(binary)
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	simulator := exec.CommandContext(ctx, binary, "--json",
		fmt.Sprint("--first-seed=", s.firstSeed), fmt.Sprint("--count=", s.seedCount))
	simulator.Stderr = os.Stderr
	output, err := simulator.StdoutPipe()
	if err != nil {
		return err
	}
	if err := simulator.Start(); err != nil {
		return err
	}
	for decoder := json.NewDecoder(output); decoder.More(); {
		var next outcome
		if err := decoder.Decode(&next); err != nil || !handle(next) {
			kill()
			_ = simulator.Wait() // It reports the signal.
			return err
		}
	}
	return simulator.Wait()
}
