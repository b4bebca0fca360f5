package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const simulatorPackage = "./internal/testing/sim"

// unitTestPackages hold the mutated code.
var unitTestPackages = []string{
	"./internal/bucket", "./internal/control/controller", "./internal/core/...", "./internal/storage",
}

var (
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	// A broken promise says more than a script's unmet expectation, so it is looked for first.
	messagePatterns = []*regexp.Regexp{
		regexp.MustCompile(`_test\.go:\d+: ((?:seed \d+: )?P\d at .{1,200})`),
		regexp.MustCompile(`\.go:\d+: (.{1,200})`),
	}
)

// failure is what one suite reports about a mutation.
type failure struct {
	suite string
	tests []string
	// message is from one of the tests.
	message string
}

// workspace is a temporary directory for mutated files and the programs built from them.
type workspace struct {
	directory string
	// suiteCount is how many suites that catch a mutation are looked for.
	suiteCount int
}

// apply returns the mutated content of each file that m changes, by its path under root.
func (m mutation) apply(root string) (map[string]string, error) {
	contents := map[string]string{}
	for _, e := range m.edits {
		path := filepath.Join(root, "internal", e.file)
		if contents[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			contents[path] = string(content)
		}
		if count := strings.Count(contents[path], e.original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", path, e.original, count)
		}
		contents[path] = strings.Replace(contents[path], e.original, e.replacement, 1)
	}
	return contents, nil
}

// writeOverlay returns the flag that makes the go command build with m.
func (w workspace) writeOverlay(m mutation) (flag string, err error) {
	contents, err := m.apply(".")
	if err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, content := range contents {
		mutatedPath := filepath.Join(w.directory, fmt.Sprintf("%d.go", len(overlay.Replace)))
		if err := os.WriteFile(mutatedPath, []byte(content), 0o600); err != nil {
			return "", err
		}
		overlay.Replace[path] = mutatedPath
	}
	encoded, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	path := filepath.Join(w.directory, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, encoded, 0o600)
}

func runGo(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
	}
	return nil
}

func (w workspace) build(ctx context.Context, m mutation, packagePath, outputPath string) error {
	overlay, err := w.writeOverlay(m)
	if err != nil {
		return err
	}
	return runGo(ctx, "build", overlay, "-o", outputPath, packagePath)
}

// testMutation runs the suites, the quickest first, until suiteCount of them have failed.
func (w workspace) testMutation(ctx context.Context, m mutation) (failures []failure, err error) {
	overlay, err := w.writeOverlay(m)
	if err != nil {
		return nil, err
	}
	if m.tests != nil {
		return runTests(ctx, m.tests, overlay)
	}
	simulator := filepath.Join(w.directory, "sim.test")
	if err := runGo(ctx, "test", "-c", "-vet=off", "-ldflags=-w", overlay,
		"-o", simulator, simulatorPackage); err != nil {
		return nil, err
	}
	// A test that hangs is an error of the run, because it does not show that a check works.
	const timeoutFlag = "-test.timeout=5m"
	for _, suite := range []struct {
		name  string
		tests *exec.Cmd
	}{
		{"scenarios", exec.CommandContext(ctx, simulator, timeoutFlag, "-test.run=^TestScenario", "-scenario-seeds=1")},
		{"seeds", exec.CommandContext(ctx, simulator, timeoutFlag, "-test.run=^TestSeeds$")},
		{
			"unit tests",
			exec.CommandContext(ctx, "go", append([]string{
				"test", "-vet=off", overlay, "-timeout=5m",
			}, unitTestPackages...)...),
		},
	} {
		failures, err = appendFailure(failures, suite.name, suite.tests)
		if err != nil || len(failures) >= w.suiteCount {
			break
		}
	}
	return failures, err
}

// runTests passes overlay in GOFLAGS, so that it also reaches the nodes that the tests build.
func runTests(ctx context.Context, tests [][2]string, overlay string) (failures []failure, err error) {
	for _, test := range tests {
		command := exec.CommandContext(ctx, "go", "test", "-vet=off", "-count=1", "-timeout=5m", test[0], test[1])
		command.Env = append(os.Environ(), "QSHARD_LONG_TESTS=1", "GOFLAGS="+os.Getenv("GOFLAGS")+" "+overlay)
		failures, err = appendFailure(failures, test[0], command)
		if err != nil {
			return nil, err
		}
	}
	return failures, nil
}

// appendFailure runs tests, and appends a failure if any of them fails.
func appendFailure(failures []failure, suite string, tests *exec.Cmd) ([]failure, error) {
	output, err := tests.CombinedOutput()
	if err == nil {
		return failures, nil
	}
	f := failure{suite: suite}
	for _, match := range failedTestPattern.FindAllSubmatch(output, -1) {
		f.tests = append(f.tests, string(match[1]))
	}
	slices.Sort(f.tests)
	if len(f.tests) == 0 {
		return failures, fmt.Errorf("%s ended without a failed test: %w\n%.2000s", suite, err, output)
	}
	for _, pattern := range messagePatterns {
		if match := pattern.FindSubmatch(output); match != nil {
			f.message = string(match[1])
			break
		}
	}
	return append(failures, f), nil
}
