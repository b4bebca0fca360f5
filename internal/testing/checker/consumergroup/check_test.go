package consumergroup

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func newWrites(indexes ...uint64) (writes []Write) {
	for _, index := range indexes {
		writes = append(writes, Write{Position: record.Position{Epoch: 1, Index: index}})
	}
	return writes
}

// newPage is abandoned if commitSecond is 0.
func newPage(pollSecond, commitSecond int64, code record.Code, indexes ...uint64) Page {
	page := Page{
		Writes: newWrites(indexes...), PollCall: time.Unix(pollSecond, 0), PollReturn: time.Unix(pollSecond, 1),
		CommitCode: code,
	}
	if commitSecond != 0 {
		page.CommitCall = time.Unix(commitSecond, 0)
	}
	return page
}

func TestCheckFindsEachViolation(t *testing.T) {
	const ok, failed, skipped = record.CodeOK, record.CodeConditionFailed, "is in no committed page"
	staleSuccess := []Page{newPage(1, 5, ok, 1, 2), newPage(3, 4, ok, 1, 2, 3)}
	for name, test := range map[string]struct {
		pages                    []Page
		uncommitted              []uint64
		isWriteLost, isLeaseLost bool
		expected                 string
	}{
		"all committed":        {pages: []Page{newPage(1, 2, ok, 1, 2), newPage(3, 4, ok, 3)}},
		"rest after cursor":    {pages: []Page{newPage(1, 2, ok, 1)}, uncommitted: []uint64{2, 3}},
		"abandoned repeats":    {pages: []Page{newPage(1, 0, ok, 1), newPage(3, 4, ok, 1, 2, 3)}},
		"stale commit fails":   {pages: []Page{newPage(1, 5, failed, 1, 2), newPage(3, 4, ok, 1, 2, 3)}},
		"repeated commit":      {pages: []Page{newPage(1, 2, failed, 1, 2), newPage(3, 4, ok, 3)}},
		"lost lease":           {pages: staleSuccess, isLeaseLost: true},
		"lost write":           {pages: []Page{newPage(1, 2, ok, 1, 3)}, isWriteLost: true},
		"stale commit applies": {pages: staleSuccess, expected: "another poll had leased"},
		"abandoned is skipped": {pages: []Page{newPage(1, 0, ok, 1), newPage(3, 4, ok, 2, 3)}, expected: skipped},
		"stale is skipped":     {pages: []Page{newPage(1, 5, failed, 1), newPage(3, 4, ok, 2, 3)}, expected: skipped},
		"page out of order":    {pages: []Page{newPage(1, 2, ok, 1, 3, 2)}, expected: skipped},
		"pages out of order":   {pages: []Page{newPage(1, 2, ok, 3), newPage(3, 4, ok, 1, 2)}, expected: skipped},
		"cursor passes last":   {pages: []Page{newPage(1, 2, ok, 1)}, uncommitted: []uint64{2}, expected: skipped},
		"no commit":            {uncommitted: []uint64{1, 2, 3}, expected: "proves nothing"},
	} {
		r := &Recording{Pages: test.pages}
		for _, write := range newWrites(3, 1, 2) {
			r.AddAcknowledgement(write.Shard, write.Position, time.Time{})
		}
		_, err := r.Check(newWrites(test.uncommitted...), Losses{
			IsWriteLost: func(_ int, position record.Position, _ time.Time) bool {
				return test.isWriteLost && position.Index == 2
			},
			MayLoseLease: func(*Page) bool { return test.isLeaseLost },
		})
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
	}
}
