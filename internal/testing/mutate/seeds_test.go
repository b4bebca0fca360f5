package main

import (
	"iter"
	"slices"
	"strings"
	"testing"
)

func TestListedNamesAreMutations(t *testing.T) {
	for _, name := range livenessMutations {
		if !slices.ContainsFunc(listMutations(), func(m mutation) bool { return m.name == name }) {
			t.Errorf("no mutation is named %s", name)
		}
	}
}

func yieldOutcomes(outcomes ...outcome) iter.Seq2[outcome, error] {
	return func(yield func(outcome, error) bool) {
		for _, next := range outcomes {
			if !yield(next, nil) {
				return
			}
		}
	}
}

func TestSeedThatFailsWithoutMutationCatchesNothing(t *testing.T) {
	baseline := &outcomeCache{outcomes: []outcome{{Failure: "known"}, {}, {}}}
	report, isCaught, err := findFailure(yieldOutcomes(outcome{Failure: "known"}, outcome{TraceHash: 1}), baseline)
	if err != nil || isCaught || !strings.Contains(report, "changes 1 of 2") {
		t.Errorf("got %q, caught %t and the error %v, expected a survivor that changes one seed", report, isCaught, err)
	}
	report, isCaught, err = findFailure(yieldOutcomes(outcome{}, outcome{}, outcome{Failure: "new"}), baseline)
	if err != nil || !isCaught || !strings.Contains(report, "after 3 seeds") {
		t.Errorf("got %q, caught %t and the error %v, expected a catch by the third seed", report, isCaught, err)
	}
}
