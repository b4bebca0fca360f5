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

func findInRunbook(t *testing.T, pattern string) []byte {
	runbook, err := os.ReadFile("../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile(pattern).FindSubmatch(runbook)[1]
}

func TestRunbookRebuildCreatesNoDamagedAccountThatBackupLacks(t *testing.T) {
	const script = `
		qshard() { if [[ $1 == accounts ]]; then echo restored; else cat; fi; }
		list_old_accounts() { printf 'intact\nrestored\nlost\n'; }
		printf '\nrestored\nlost\n' > damaged.txt
		create_accounts | cut -d '"' -f 4`
	definition := findInRunbook(t, `(?s)(create_accounts\(\) \(.*?\n\))`)
	command := exec.CommandContext(t.Context(), "bash", "-c", string(definition)+script)
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err != nil || string(output) != "restored\nintact\n" {
		t.Errorf("the created accounts are %q with error %v, expected restored and intact", output, err)
	}
}

func TestRunbookListsEveryAccountOfBadDeploy(t *testing.T) {
	script := findInRunbook(t, "(?s)### Undo a bad deploy.*?```sh\n(.*?)```")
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
