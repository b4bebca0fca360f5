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
	"github.com/wuhollow/qshard/internal/format/record"
)

type recordSet map[[2]string]client.Record

// changeLog is the history of one account, in which a write has the position of its epoch and length.
type changeLog struct {
	end     record.Position
	records recordSet
	deletes map[[2]string]record.Position
}

func formatPosition(position record.Position) client.Revision {
	return client.Revision(record.Revision{Position: position}.String())
}

// extend returns the log after some random puts and deletes in epoch.
func (l changeLog) extend(random *rand.Rand, epoch record.Epoch) changeLog {
	next := changeLog{l.end, recordSet{}, map[[2]string]record.Position{}}
	maps.Copy(next.records, l.records)
	maps.Copy(next.deletes, l.deletes)
	for range random.IntN(12) {
		next.end = record.Position{Epoch: epoch, Index: next.end.Index + 1}
		name := [2]string{[]string{"a", "a-", "b"}[random.IntN(3)], fmt.Sprint(random.IntN(3))}
		next.records[name] = client.Record{
			Collection: name[0], Key: name[1], Value: fmt.Append(nil, random.IntN(2)),
			Revision: formatPosition(next.end), ExpiresAt: time.Unix(1e6+random.Int64N(2), 0),
		}
		if random.IntN(3) == 0 {
			delete(next.records, name)
			next.deletes[name] = next.end
		}
	}
	return next
}

func newComparison(backup, damaged changeLog) *comparison {
	return &comparison{
		destination: provenance{shard: &shardHistory{backupEnd: backup.end}}, now: time.Unix(0, 0),
		isDeletedAfter: func(stored *client.Record, position record.Position) (bool, error) {
			return damaged.deletes[[2]string{stored.Collection, stored.Key}].IsAfter(position), nil
		},
	}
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

func hasEqualContent(a, b client.Record) bool {
	return string(a.Value) == string(b.Value) && a.ExpiresAt.Equal(b.ExpiresAt)
}

func TestDifferencesApplyExactlyTheWritesSinceTheBackup(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 2000 {
		common := changeLog{}.extend(random, 1)
		backup := common
		if hasLoss := index%2 == 0; hasLoss {
			backup = common.extend(random, 1)
		}
		damaged := common.extend(random, 2)
		expected := maps.Clone(backup.records)
		maps.DeleteFunc(expected, func(name [2]string, _ client.Record) bool {
			return damaged.deletes[name].Epoch == 2
		})
		for name, stored := range damaged.records {
			if getPosition(stored.Revision).Epoch == 2 {
				expected[name] = stored
			}
		}

		c, result := newComparison(backup, damaged), maps.Clone(backup.records)
		for operation, err := range c.listDifferences(damaged.records.iterate(nil), backup.records.iterate(nil)) {
			if err != nil {
				t.Fatal(err)
			}
			name := [2]string{operation.Collection, operation.Key}
			result[name] = client.Record{
				Value: operation.Value, Revision: formatPosition(record.Position{Epoch: 9}),
				ExpiresAt: operation.ExpiresAt,
			}
			if operation.Delete {
				delete(result, name)
			}
		}
		if !maps.EqualFunc(result, expected, func(actual, expected client.Record) bool {
			return hasEqualContent(actual, expected) && actual.Revision >= expected.Revision
		}) {
			t.Fatalf("%v became %v, expected %v", backup.records, result, expected)
		}
		if c.hasLostWrites == maps.EqualFunc(result, damaged.records, hasEqualContent) {
			t.Fatalf("hasLostWrites is %v for the result %v of %v", c.hasLostWrites, result, damaged.records)
		}
		c = newComparison(damaged, damaged)
		for operation, err := range c.listDifferences(damaged.records.iterate(nil), damaged.records.iterate(nil)) {
			t.Fatalf("equal sets differ by %+v, with error %v", operation, err)
		}
	}
}

func TestWithoutHistoryOnlyUnlostRecordsAreDeleted(t *testing.T) {
	getAt := func(epoch record.Epoch, index uint64) record.Position {
		return record.Position{Epoch: epoch, Index: index}
	}
	shard := &shardHistory{backupEnd: getAt(3, 30), losses: []loss{{last: getAt(1, 10), epoch: 2}, {getAt(3, 20), 4}}}
	for _, test := range []struct {
		stored, account record.Position
		isDeleted       bool
	}{
		{getAt(1, 10), getAt(4, 21), true},
		{getAt(2, 11), getAt(4, 21), true},
		{getAt(3, 20), getAt(4, 21), true},
		{getAt(3, 21), getAt(4, 40), false},
		{getAt(3, 19), getAt(3, 18), false},
	} {
		h := accountHistory{destination: provenance{shard: shard}, revision: test.account, isUnavailable: true}
		isDeleted, err := h.isDeletedAfter(t.Context(), nil, test.stored)
		if isDeleted != test.isDeleted || err != nil {
			t.Errorf("%+v gave %v and %v", test, isDeleted, err)
		}
	}
}

func TestFailedExportDeletesNoRecord(t *testing.T) {
	restored := recordSet{{"a", "1"}: {Collection: "a", Key: "1"}}
	var errs []error
	c := newComparison(changeLog{}, changeLog{})
	// As without a history, whatever the export lacks would count as deleted.
	c.isDeletedAfter = func(*client.Record, record.Position) (bool, error) { return true, nil }
	for _, err := range c.listDifferences(recordSet{}.iterate(client.ErrDataCorrupt), restored.iterate(nil)) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !errors.Is(errs[0], client.ErrDataCorrupt) {
		t.Errorf("the errors are %v, expected only %v", errs, client.ErrDataCorrupt)
	}
}
