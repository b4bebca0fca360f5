package computed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// maxWait is short enough for some waits to pass without a write.
const maxWait = 300 * time.Millisecond

// Read is a successful atomic read, or a wait. Its Revision is the account's, and zero if that is absent.
type Read struct {
	history.Attempt
	// A wait has only After. An atomic read has the records of the state, and the highest key of the log.
	IsWait  bool
	After   record.Position
	Records map[string]string
	LastKey string
}

// runReader alternates atomic reads with waits for the revision after the one that they have seen.
func (a *Account) runReader(ctx context.Context, routes *workload.Routes) {
	var known client.Revision
	for isWait := false; testcluster.SleepFor(ctx, rand.N(batchInterval)); isWait = !isWait {
		route, read := drawRoute(routes), Read{IsWait: isWait, After: workload.ParseRevision(known)}
		read.Attempt = route.RecordAttempt(ctx, func(ctx context.Context) (_ client.Revision, err error) {
			if isWait {
				return route.Store.(store).WaitForAccount(ctx, a.Name, known, maxWait)
			}
			known, err = read.readState(ctx, route.Store.(store), a.Name)
			return known, err
		})
		if read.Code == record.CodeOK {
			a.Reads = append(a.Reads, read)
		}
	}
}

func (r *Read) readState(ctx context.Context, target store, account string) (client.Revision, error) {
	reads := []client.Read{
		{Account: account, Collection: logCollection, ListOptions: client.ListOptions{Limit: 1, Reverse: true}},
	}
	for _, key := range []string{"total", "stock", "flag"} {
		reads = append(reads, client.Read{Account: account, Collection: stateCollection, Key: key})
	}
	results := target.ReadAtomic(ctx, reads)
	r.Records = map[string]string{}
	for index, result := range results {
		switch {
		case errors.Is(result.Err, client.ErrNotFound):
		case result.Err != nil:
			return "", result.Err
		case index > 0:
			r.Records[reads[index].Key] = string(result.Record.Value)
		case len(result.Page.Records) > 0:
			r.LastKey = result.Page.Records[0].Key
		}
	}
	return results[0].AccountRevision, nil
}

func (r *replay) describeReadProblem(read *Read, loss history.Loss) string {
	count, lastKey := 0, ""
	if !read.Revision.IsZero() {
		index, isLogged := slices.BinarySearchFunc(r.log, read.Revision,
			func(found client.Record, p record.Position) int {
				return workload.ParseRevision(found.Revision).Compare(p)
			})
		if !isLogged && loss.IsLost(read.Attempt) {
			return ""
		} else if !isLogged {
			return "has a revision that the log lacks"
		}
		count, lastKey = index+1, r.log[index].Key
	}
	first, last := r.findWindow(read.Call, read.Return)
	switch expected := r.states[count].listRecords(); {
	case count < first || count > last:
		return fmt.Sprintf("has seen %d batches, expected %d through %d", count, first, last)
	case !read.IsWait && (read.LastKey != lastKey || !maps.Equal(read.Records, expected)):
		return fmt.Sprintf("is not atomic: its revision has the records %v and the last key %q", expected, lastKey)
	case read.IsWait && !read.Revision.IsAfter(read.After) && read.Return.Sub(read.Call) < maxWait &&
		read.Route != workload.RouteHTTP:
		// A node that stops ends the waits of its HTTP clients.
		return "has ended early without a later revision"
	}
	return ""
}
