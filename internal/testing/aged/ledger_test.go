package aged

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

func TestOnlyLinearizablePagesAreAccepted(t *testing.T) {
	shape := dataset.Accounts{AccountsPerNode: 1, Records: 100_000}.GetShape(1, 1)
	revisions, err := dataset.ComputeRevisions(t.Context(), shape, dataset.Whole)
	requireSuccess(t, err)
	account, l := shape.GetAccount(0), newLedger(revisions, false)
	c := account.GetCollection(dataset.Posts)
	getAged := func(age int) entry { return l.getAgedEntry(&c, c.RecordCount-1-age) }
	revision := record.Position{Epoch: 2, Index: 1}
	var written [8]entry
	for index := range written {
		written[index] = l.beginCreate(&c, dataset.Key(dataset.EndUs+2*index))
	}
	const acknowledged, refused, unresolved, concurrent = 0, 1, 2, 3
	const deleted, beingDeleted, kept, deletedLater = 4, 5, 6, 7
	beginDelete := func(index int) entry {
		e, _ := l.beginDelete(&c, written[index].Key)
		return e
	}
	for _, index := range []int{acknowledged, deleted, beingDeleted, kept, deletedLater} {
		l.resolveWrite(&c, written[index], revision)
	}
	l.resolveWrite(&c, written[refused], record.Position{})
	l.resolveWrite(&c, beginDelete(deleted), revision)
	l.resolveWrite(&c, beginDelete(kept), record.Position{})
	r := newPageRequest(l, c)
	r.span = l.beginSpan()
	l.resolveWrite(&c, written[concurrent], revision)
	l.resolveWrite(&c, beginDelete(beingDeleted), revision)
	r.noteReply()
	l.resolveWrite(&c, beginDelete(deletedLater), revision)

	// newPage returns the written records with these indexes, and then two aged ones.
	newPage := func(indexes ...int) (page []entry) {
		for _, index := range indexes {
			page = append(page, entry{Key: written[index].Key, Revision: revision})
		}
		return append(page, getAged(0), getAged(1))
	}
	required := newPage(deletedLater, kept, acknowledged)
	for name, test := range map[string]struct {
		page            []entry
		isLast, isValid bool
	}{
		"required only":        {page: required, isValid: true},
		"optional too":         {page: newPage(7, kept, beingDeleted, concurrent, unresolved, 0), isValid: true},
		"stale":                {page: newPage(deletedLater, kept)},
		"only aged records":    {page: newPage()},
		"unknown inner record": {page: slices.Insert(slices.Clone(required), 2, entry{Key: dataset.EndUs + 1})},
		"refused deletion":     {page: newPage(deletedLater, acknowledged)},
		"future deletion":      {page: newPage(kept, acknowledged)},
		"refused creation":     {page: newPage(deletedLater, kept, refused, acknowledged)},
		"deleted record":       {page: newPage(deletedLater, kept, deleted, acknowledged)},
		"out of order":         {page: newPage(deletedLater, acknowledged, kept)},
		"unknown record":       {page: slices.Concat([]entry{{Key: dataset.EndUs + 99, Revision: revision}}, required)},
		"ends early":           {page: required, isLast: true},
		"skips an aged record": {page: slices.Concat(required, []entry{getAged(3)})},
		"wrong revision":       {page: slices.Concat(required, []entry{{Key: getAged(2).Key, Revision: revision}})},
	} {
		var page client.Page
		for _, e := range test.page {
			page.Records = append(page.Records, newRecord(&c, e.Key, e.Revision))
			if !test.isLast {
				page.Cursor = c.FormatKey(e.Key)
			}
		}
		r.pageLimit = len(page.Records)
		if _, err := r.checkPage(page); (err == nil) != test.isValid {
			t.Errorf("%s: the verdict is %v", name, err)
		}
		page.Records[0].Value[0]++
		if _, err := r.checkPage(page); err == nil {
			t.Errorf("%s: a wrong value was accepted", name)
		}
	}
}

// BenchmarkCheckPage checks the hottest account's newest 40 posts, while later ones are unacknowledged.
func BenchmarkCheckPage(b *testing.B) {
	shape := dataset.Accounts{AccountsPerNode: 1, Records: 100}.GetShape(1, 1)
	account, revision := shape.GetAccount(0), record.Position{Epoch: 2, Index: 1}
	c := account.GetCollection(dataset.Posts)
	for _, backlogCount := range []int{0, 10_000} {
		l, page := newLedger(dataset.Revisions{}, false), client.Page{Cursor: c.FormatKey(dataset.EndUs)}
		r := newPageRequest(l, c)
		r.pageLimit = 40
		for index := range r.pageLimit + backlogCount {
			e := l.beginCreate(&c, dataset.Key(dataset.EndUs+index))
			if index < r.pageLimit {
				l.resolveWrite(&c, e, revision)
				page.Records = slices.Insert(page.Records, 0, newRecord(&c, e.Key, revision))
			}
		}
		r.span = l.beginSpan()
		r.noteReply()
		b.Run(fmt.Sprint("backlog=", backlogCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := r.checkPage(page); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func newPageRequest(l *ledger, c dataset.Collection) *request {
	return &request{
		Load: &Load{verified: newVerifiedRecords(1)}, worker: newWorker(), ledger: l, collection: c,
		key: dataset.MaxKey,
	}
}

func newRecord(c *dataset.Collection, key dataset.Key, revision record.Position) client.Record {
	return client.Record{
		Key: c.FormatKey(key), Revision: client.Revision(revision.String()), Value: c.AppendValue(nil, key),
	}
}
