package sequential

import (
	"io"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

func TestParsersRejectPartialBatches(t *testing.T) {
	revision := client.Revision(record.Position{Epoch: 1, Index: 1}.String())
	newRegister := func(key, value string) client.Record {
		return client.Record{Key: key, Value: []byte(value), Revision: revision}
	}
	for _, test := range []struct {
		expected int
		records  []client.Record
	}{
		{2, []client.Record{newRegister("a", "2 alice"), newRegister("b", "2 alice")}},
		{3, []client.Record{newRegister("a", "3 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "2 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "3 alice"), newRegister("b", "2 alice")}},
		{foreignSequence, []client.Record{newRegister("a", "3 bob")}},
	} {
		if actual := parseRecords("alice", registerCollection, test.records).Sequence; actual != test.expected {
			t.Errorf("the sequence of %v is %d, expected %d", test.records, actual, test.expected)
		}
	}
	for operationCount, expected := range []int{foreignSequence, foreignSequence, foreignSequence, 2} {
		change := client.Change{
			Account: "alice", Revision: revision, Operations: buildOperations("alice", 2)[:operationCount],
		}
		if actual := ParseChange(&change).Sequence; actual != expected {
			t.Errorf("the sequence of a change with %d operations is %d, expected %d", operationCount, actual, expected)
		}
	}
}

func TestProbeReportsOnlyAWrongResult(t *testing.T) {
	s := &session{Reporter: verdict.NewReporter(io.Discard)}
	s.requireEqual(promiseRollback, "state", "good", "good")
	s.requireEqual(promiseRollback, "state", "bad", "good")
	if violations := s.GetResult().Violations; len(violations) != 1 ||
		!strings.HasPrefix(violations[0].Text, "rollback") {
		t.Errorf("the violations are %v, expected one of rollback", violations)
	}
}
