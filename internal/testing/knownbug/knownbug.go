// Package knownbug marks the tests of open bugs as expected to fail. Such a test runs its whole scenario, fails
// as usual if the set-up does, and passes the result of the check that the bug breaks to this package:
//
//	knownbug.ExpectFailure(t, "large-reply-starves", "no reply within", waitForLargeReply())
//
// The name is that of the bug's file in journal/bugs/, and docs/known-issues.md lists the bug.
package knownbug

import (
	"strings"
	"testing"
)

// ExpectFailure fails the test unless the text of err contains symptom. A fix therefore has to
// turn the test into an ordinary one.
func ExpectFailure(t testing.TB, name, symptom string, err error) {
	t.Helper()
	if err == nil {
		t.Errorf("known bug %s did not show; if it is fixed, assert that and remove it from docs/known-issues.md", name)
		return
	}
	ExpectIntermittentFailure(t, name, symptom, err)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on scheduling, so err may also be nil.
func ExpectIntermittentFailure(t testing.TB, name, symptom string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Logf("known bug %s did not show in this run", name)
	case symptom != "" && strings.Contains(err.Error(), symptom):
		t.Logf("expected failure, known bug %s: %v", name, err)
	default:
		t.Errorf("the error is not the symptom %q of known bug %s: %v", symptom, name, err)
	}
}
