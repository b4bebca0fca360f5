package main

import (
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// A pattern that matches no test passes, so a renamed test would leave its mutation uncaught.
func TestEveryNamedTestExists(t *testing.T) {
	sourcesByPackage := map[string][]string{}
	for _, m := range listMutations() {
		for _, test := range m.tests {
			if sourcesByPackage[test[0]] == nil {
				paths, _ := filepath.Glob(filepath.Join("../../..", test[0], "*_test.go"))
				for _, path := range paths {
					source, err := os.ReadFile(path)
					if err != nil {
						t.Fatal(err)
					}
					sourcesByPackage[test[0]] = append(sourcesByPackage[test[0]], string(source))
				}
			}
			name, _, _ := strings.Cut(strings.Trim(strings.TrimPrefix(test[1], "-run="), "^$"), "/")
			declaresTest := func(source string) bool { return strings.Contains(source, "\nfunc "+name+"(") }
			if !slices.ContainsFunc(sourcesByPackage[test[0]], declaresTest) {
				t.Errorf("%s: %s has no %s", m.name, test[0], name)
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
