package rebuild

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

type recordSet map[[2]string]client.Record

func drawRecords(random *rand.Rand) recordSet {
	records := recordSet{}
	for range random.IntN(12) {
		name := [2]string{[]string{"a", "a-", "b"}[random.IntN(3)], fmt.Sprint(random.IntN(4))}
		records[name] = client.Record{
			Collection: name[0], Key: name[1], Value: fmt.Append(nil, random.IntN(2)),
			Revision: client.Revision(fmt.Sprint(random.IntN(2))), ExpiresAt: time.UnixMilli(random.Int64N(2)),
		}
	}
	return records
}

// iterate ends with failure, unless that is nil.
func (s recordSet) iterate(failure error) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		for _, name := range slices.SortedFunc(maps.Keys(s), func(a, b [2]string) int {
			return slices.Compare(a[:], b[:])
		}) {
			if !yield(new(s[name]), nil) {
				return
			}
		}
		if failure != nil {
			yield(&client.Record{}, failure)
		}
	}
}

func TestDifferencesGiveCurrentValuesAndNoLowerRevision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		current, restored := drawRecords(random), drawRecords(random)
		result := maps.Clone(restored)
		for operation, err := range listDifferences(current.iterate(nil), restored.iterate(nil)) {
			if err != nil {
				t.Fatal(err)
			}
			name := [2]string{operation.Collection, operation.Key}
			result[name] = client.Record{Value: operation.Value, Revision: "9", ExpiresAt: operation.ExpiresAt}
			if operation.Delete {
				delete(result, name)
			}
		}
		if !maps.EqualFunc(result, current, func(actual, expected client.Record) bool {
			return string(actual.Value) == string(expected.Value) && actual.Revision >= expected.Revision &&
				actual.ExpiresAt.Equal(expected.ExpiresAt)
		}) {
			t.Fatalf("%v became %v, expected %v", restored, result, current)
		}
		for operation, err := range listDifferences(current.iterate(nil), current.iterate(nil)) {
			t.Fatalf("equal sets differ by %+v, with error %v", operation, err)
		}
	}
}

func TestFailedExportDeletesNoRecord(t *testing.T) {
	restored := recordSet{{"a", "1"}: {Collection: "a", Key: "1"}}
	var errs []error
	for _, err := range listDifferences(recordSet{}.iterate(client.ErrDataCorrupt), restored.iterate(nil)) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !errors.Is(errs[0], client.ErrDataCorrupt) {
		t.Errorf("the errors are %v, expected only %v", errs, client.ErrDataCorrupt)
	}
}
