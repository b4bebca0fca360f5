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

// slowAccount answers a query of collections with at most partSize of them, and then lets afterPart write.
type slowAccount struct {
	names               []string
	revision            record.Position
	partSize, partCount int
	afterPart           func(*slowAccount)
}

func (a *slowAccount) replaceNames(names ...string) {
	a.names = names
	a.revision.Index++
}

func (a *slowAccount) serve(request *wiretest.Request) {
	time.Sleep(600 * time.Millisecond)
	query := request.Query()
	if query.Kind == record.QueryAccount {
		if len(a.names) == 0 {
			request.Refuse(record.CodeNotFound)
		} else {
			request.ReplyWithPage(record.Page{Revision: a.revision})
		}
		return
	}
	var page record.Page
	for _, name := range a.names {
		if page.HasMore = len(page.Rows) == min(a.partSize, query.Limit); page.HasMore {
			break
		} else if name > string(query.Collection) {
			page.Rows = append(page.Rows, record.Row{Collection: []byte(name)})
		}
	}
	a.partCount++
	a.afterPart(a)
	request.ReplyWithPage(page)
}

// listCollections passes check the result for each version of the protocol.
func listCollections(t *testing.T, initial *slowAccount, check func(t *testing.T, names []string, err error)) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		account := *initial
		account.revision = scriptedRevision
		cluster.Nodes[0].SetHandler(account.serve)
		var names []string
		var err error
		open := func(ctx context.Context) iter.Seq2[string, error] { return c.Collections(ctx, findAccount(1)) }
		for name, failure := range client.WithElementTimeout(t.Context(), time.Second, open) {
			if err = failure; err == nil {
				names = append(names, name)
			}
		}
		check(t, names, err)
	})
}

func TestCollectionsInPartsAreThoseOfOneRevision(t *testing.T) {
	initial := []string{"a", "b", "c", "d", "e", "f"}
	for _, written := range [][]string{nil, {"c", "d", "e", "f", "g"}} {
		for writeCount := range 6 {
			account := &slowAccount{names: initial, partSize: 2, afterPart: func(a *slowAccount) {
				if a.partCount == writeCount {
					a.replaceNames(written...)
				}
			}}
			listCollections(t, account, func(t *testing.T, names []string, err error) {
				if err != nil || !slices.Equal(names, initial) && !slices.Equal(names, written) {
					t.Errorf("with a write after part %d the result is %q and %v, expected %q or %q",
						writeCount, names, err, initial, written)
				}
			})
		}
	}
}

func TestCollectionsOfBusyAccountNeedOneWholePage(t *testing.T) {
	for _, hasCache := range []bool{true, false} {
		account := &slowAccount{names: []string{"a", "b", "c"}, partSize: 1, afterPart: func(a *slowAccount) {
			if a.replaceNames(a.names...); hasCache && a.partCount == 4 {
				a.partSize = record.MaxPageLimit
			}
		}}
		listCollections(t, account, func(t *testing.T, names []string, err error) {
			if !hasCache {
				expectError(t, err, client.ErrUnavailable)
			} else if err != nil || !slices.Equal(names, account.names) {
				t.Errorf("the result is %q and %v, expected %q", names, err, account.names)
			}
		})
	}
}

func TestCollectionsInPartsContinueBeyondOnePage(t *testing.T) {
	account := &slowAccount{partSize: 300, afterPart: func(*slowAccount) {}}
	for index := range 2*record.MaxPageLimit + 1 {
		account.names = append(account.names, fmt.Sprintf("%04d", index))
	}
	listCollections(t, account, func(t *testing.T, names []string, err error) {
		if err != nil || !slices.Equal(names, account.names) {
			t.Errorf("the result has %d names and the error %v, expected %d", len(names), err, len(account.names))
		}
	})
}
