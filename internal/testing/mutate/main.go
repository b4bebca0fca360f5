// Command mutate proves that the tests can fail. It removes one rule of the protocol at a time,
// through a build overlay that leaves the working tree unchanged, and fails unless a test notices.
// Run it from the repository's root: go run ./internal/testing/mutate
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/cespare/xxhash/v2"
)

type command struct {
	Pattern *regexp.Regexp `arg:"" default:"." help:"Select the mutations whose name matches this regular expression."`
	Suites  int            `default:"1" enum:"1,2,3" help:"Go on until this many of the three suites have caught a mutation: scenarios, seeds, unit tests."`
	Sample  int            `placeholder:"COUNT" help:"Take only this many of the selected mutations that name their tests, by the hashes of their names."`
	Binary  string         `placeholder:"FILE" help:"Run no test. Build qshard with the one selected mutation, for qshard-check --binary."`

	Seeds     uint64 `placeholder:"COUNT" help:"Run no test. Run up to this many random seeds against each mutation of simulated code, and print the first that fails."`
	FirstSeed uint64 `default:"1" help:"First seed of --seeds."`
}

func main() {
	var c command
	parser := kong.Parse(&c,
		kong.Description("Remove each rule of the protocol in turn, and name the tests that fail."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := c.execute(ctx)
	stop()
	parser.FatalIfErrorf(err)
}

func (c *command) execute(ctx context.Context) error {
	selected := slices.DeleteFunc(listMutations(), func(m mutation) bool { return !c.Pattern.MatchString(m.name) })
	if c.Sample > 0 {
		selected = takeSample(selected, c.Sample)
	}
	if len(selected) == 0 || c.Binary != "" && len(selected) > 1 {
		return fmt.Errorf("the pattern %q selects %d mutations, expected at least 1, and exactly 1 with --binary",
			c.Pattern, len(selected))
	}
	directory, err := os.MkdirTemp("", "qshard-mutate-")
	if err != nil {
		return err
	}
	w := workspace{directory, c.Suites}
	switch {
	case c.Binary != "":
		err = w.build(ctx, selected[0], "./cmd/qshard", c.Binary)
	case c.Seeds > 0:
		err = seedSearch{w, c.FirstSeed, c.Seeds}.searchAll(ctx, selected)
	default:
		err = w.testAll(ctx, selected)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// takeSample changes little when mutations are added, so that a run is repeatable. It omits those that need whole
// suites, whose baseline alone takes minutes.
func takeSample(mutations []mutation, count int) []mutation {
	mutations = slices.DeleteFunc(mutations, func(m mutation) bool { return m.tests == nil })
	slices.SortFunc(mutations, func(a, b mutation) int {
		return cmp.Compare(xxhash.Sum64String(a.name), xxhash.Sum64String(b.name))
	})
	return mutations[:min(count, len(mutations))]
}

// testBaselines runs the tests of the mutations on unchanged code.
func (w workspace) testBaselines(ctx context.Context, mutations []mutation) error {
	haveSameTests := func(a, b mutation) bool { return slices.Equal(a.tests, b.tests) }
	for _, m := range slices.CompactFunc(slices.Clone(mutations), haveSameTests) {
		failures, err := w.testMutation(ctx, mutation{name: "baseline", tests: m.tests})
		if err != nil {
			return err
		}
		if len(failures) > 0 {
			return fmt.Errorf("tests fail without a mutation: %v", failures)
		}
	}
	return nil
}

// testAll prints one line for each mutation and each suite that catches it.
func (w workspace) testAll(ctx context.Context, mutations []mutation) error {
	if err := w.testBaselines(ctx, mutations); err != nil {
		return err
	}
	var errs []error
	for _, m := range mutations {
		failures, err := w.testMutation(ctx, m)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if expectedCount := max(len(m.tests), 1); err == nil && len(failures) < expectedCount {
			err = fmt.Errorf("%d suites fail, expected %d", len(failures), expectedCount)
		}
		if err != nil {
			fmt.Printf("%s\tNOT CAUGHT\n", m.name)
			errs = append(errs, fmt.Errorf("%s: %w", m.name, err))
		}
		for _, f := range failures {
			fmt.Printf("%s\t%s\t%s\t%s\n", m.name, f.suite, strings.Join(f.tests, ","), f.message)
		}
	}
	fmt.Printf("%d of %d mutations were caught\n", len(mutations)-len(errs), len(mutations))
	return errors.Join(errs...)
}
