package client_test

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// expectOneElement allows less time for each element than all pages take together.
func expectOneElement[T any](t *testing.T, open func(context.Context) iter.Seq2[T, error]) {
	t.Helper()
	count := 0
	for _, err := range client.WithElementTimeout(t.Context(), time.Second, open) {
		if count++; err != nil {
			t.Error(err)
		}
	}
	if count != 1 {
		t.Errorf("the iteration has %d elements, expected 1", count)
	}
}

func TestIterationsOutlastPagesOfExpiredRecords(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		account := findAccount(1)
		var cursors []string
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			query, page := request.Query(), record.Page{Revision: scriptedRevision}
			if query.Timeout <= 0 || query.Timeout > time.Second {
				t.Errorf("a query has the timeout %v, expected at most the element's 1s", query.Timeout)
			}
			cursors = append(cursors, fmt.Sprintf("%s/%s", query.Collection, query.Key))
			page.Rows = []record.Row{{Collection: []byte("c"), Key: []byte("live"), Revision: scriptedRevision}}
			if page.HasMore = len(cursors)%4 != 0 && query.AcceptsCursorRow; page.HasMore {
				page.Rows[0] = record.NewCursorRow([]byte("c"), fmt.Append(nil, len(cursors)%4))
			}
			time.Sleep(400 * time.Millisecond)
			request.ReplyWithPage(page)
		})
		expectOneElement(t, func(ctx context.Context) iter.Seq2[client.Record, error] {
			return c.Records(ctx, account, "c", client.ListOptions{})
		})
		expectOneElement(t, func(ctx context.Context) iter.Seq2[client.Record, error] { return c.Export(ctx, account) })
		expectOneElement(t, func(ctx context.Context) iter.Seq2[string, error] { return c.Collections(ctx, account) })
		expected := []string{"c/", "c/1", "c/2", "c/3", "/", "c/1", "c/2", "c/3", "/", "/", "/", "/"}
		if !slices.Equal(cursors, expected) {
			t.Errorf("the queries have the cursors %q, expected %q", cursors, expected)
		}
	})
}

func TestListInReadManyEndsAmongExpiredRecords(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			page := record.Page{Revision: scriptedRevision}
			if page.HasMore = request.Query().AcceptsCursorRow; page.HasMore {
				page.Rows = []record.Row{record.NewCursorRow([]byte("c"), []byte("expired"))}
			}
			request.ReplyWithPage(page)
		})
		result := c.ReadMany(t.Context(), []client.Read{{Account: findAccount(1), Collection: "c"}})[0]
		if result.Err != nil || len(result.Page.Records) != 0 || result.Page.Cursor != "expired" {
			t.Errorf("the result is %+v, expected an empty page with the cursor \"expired\"", result)
		}
	})
}

func TestListInReadAtomicEndsAmongExpiredRecords(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			reads, _ := new(request.Query()).ListAtomicReads()
			var page []byte
			if reads[0].AcceptsCursorRow {
				page = record.AppendRow(nil, new(record.NewCursorRow([]byte("c"), []byte("expired"))))
			}
			page = record.AppendPageTrailer(page, record.Position{}, 0, page != nil)
			request.ReplyWithPage(record.Page{Revision: scriptedRevision, Rows: []record.Row{{Value: page}}})
		})
		result := c.ReadAtomic(t.Context(), []client.Read{{Account: findAccount(1), Collection: "c"}})[0]
		if result.Err != nil || len(result.Page.Records) != 0 || result.Page.Cursor != "expired" {
			t.Errorf("the result is %+v, expected an empty page with the cursor \"expired\"", result)
		}
	})
}
