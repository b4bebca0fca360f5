package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func findInRepairGuide(t *testing.T, pattern string) []byte {
	guide, err := os.ReadFile("../../docs/operations/repair.md")
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile(pattern).FindSubmatch(guide)[1]
}

func TestRunbookListsEveryAccountOfBadDeploy(t *testing.T) {
	script := findInRepairGuide(t, "(?s)## Undo a bad deploy.*?```sh\n(.*?)```")
	// The names come from standard input. This sort models a locale in which different names collate equally.
	const wrappers = `qshard() { cat; }; jq() { cat; }
		sort() { if [[ $LC_ALL == C ]]; then command sort "$@"; else command sort -f "$@"; fi; }
		unset LC_ALL
	`
	expected := []string{"\ufeffAlice", "\ufeffalice"}
	command := exec.CommandContext(t.Context(), "bash", "-c", wrappers+string(script))
	command.Dir, command.Stdin = t.TempDir(), strings.NewReader(strings.Join(expected, "\n")+"\n")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	names, err := readAccountFile(t.Context(), nil, filepath.Join(command.Dir, "accounts.txt"))
	var actual []string
	for name, nameErr := range names {
		actual, err = append(actual, name), errors.Join(err, nameErr)
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the list has %q with error %v, expected %q", actual, err, expected)
	}
}
