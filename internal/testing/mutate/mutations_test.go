package main

import (
	"go/parser"
	"go/token"
	"testing"
)

// A change to a rule's text must update its mutation, without waiting for the next full run.
func TestEveryMutationApplies(t *testing.T) {
	names := map[string]bool{}
	for _, m := range listMutations() {
		if names[m.name] {
			t.Errorf("two mutations are named %s", m.name)
		}
		names[m.name] = true
		contents, err := m.apply("../../..")
		if err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		for path, content := range contents {
			if _, err := parser.ParseFile(token.NewFileSet(), path, content, 0); err != nil {
				t.Errorf("%s: %v", m.name, err)
			}
		}
	}
}

func TestMissingOrAmbiguousTextIsAnError(t *testing.T) {
	for _, original := range []string{"no such text", "return"} {
		if _, err := replace("invalid", quorumFile, original, "").apply("../../.."); err == nil {
			t.Errorf("replacing %q succeeded, expected an error", original)
		}
	}
}
