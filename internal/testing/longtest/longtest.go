// Package longtest separates the fault tests that need many cores or much time from `go test ./...`.
// `make test-long` runs them. It selects them by name, so each one's name starts with TestLong.
package longtest

import (
	"os"
	"strings"
	"testing"
)

// Require skips the test unless QSHARD_LONG_TESTS is set.
func Require(t *testing.T) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), "TestLong") {
		t.Fatalf("the name %s does not start with TestLong, so `make test-long` would omit the test", t.Name())
	}
	if os.Getenv("QSHARD_LONG_TESTS") == "" {
		t.Skip("QSHARD_LONG_TESTS is not set; run `make test-long`")
	}
}
