package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheSymptomIsAccepted(t *testing.T) {
	for _, test := range []struct {
		symptom                  string
		err                      error
		fails, failsIntermittent bool
	}{
		{"timeout", errors.New("read: timeout"), false, false},
		{"timeout", errors.New("wrong value"), true, true},
		{"", errors.New("wrong value"), true, true},
		{"timeout", nil, true, false},
	} {
		strict, intermittent := &failureRecorder{TB: t}, &failureRecorder{TB: t}
		ExpectFailure(strict, "example", test.symptom, test.err)
		ExpectIntermittentFailure(intermittent, "example", test.symptom, test.err)
		if strict.hasFailed != test.fails || intermittent.hasFailed != test.failsIntermittent {
			t.Errorf("%+v: the failures are %v and %v", test, strict.hasFailed, intermittent.hasFailed)
		}
	}
}
