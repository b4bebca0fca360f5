package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// rollBackWithFullBuffer rolls back a full page and one of one record. After the first write, the owner
// refuses writes for fullDuration.
func rollBackWithFullBuffer(
	ctx context.Context, cluster *wiretest.Cluster, c *client.Client, fullDuration time.Duration,
) (result client.RollbackResult, appliedCount int32, err error) {
	var applied atomic.Int32
	fullUntil := time.Now().Add(fullDuration)
	cluster.Announce(cluster.AssignShards(0, 0))
	cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
		switch {
		case request.Type == wire.FrameQuery:
			query, _ := record.ParseQuery(request.Body)
			request.ReplyWithPage(newDifferencePage(&query, record.MaxV4OperationCount+1, query.Limit))
		case request.Type != wire.FrameWrite:
			replyWithSection(request, change.Section{End: change.Position{NextIndex: 100, OpeningEpoch: 2}})
		case applied.Load() > 0 && time.Now().Before(fullUntil):
			request.Refuse(record.CodeBufferFull)
		default:
			applied.Add(1)
			acknowledge(request)
		}
	})
	result, err = c.RollBackAccount(ctx, findAccount(0), client.RollbackOptions{At: time.Now()})
	return result, applied.Load(), err
}

func TestRollbackOfFailFastClientWaitsForFullBuffer(t *testing.T) {
	options := client.Options{FailFastWhenFull: true}
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		result, appliedCount, err := rollBackWithFullBuffer(t.Context(), cluster, c, 3*time.Second)
		expectError(t, err)
		if result.Deleted.Count != record.MaxV4OperationCount+1 || appliedCount != 2 {
			t.Errorf("%d writes made %d deletions; expected 2 and 1001", appliedCount, result.Deleted.Count)
		}
	})
}

func TestRollbackReportsAppliedPartIfBufferStaysFull(t *testing.T) {
	options := client.Options{FailFastWhenFull: true}
	runScripted(t, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		result, appliedCount, err := rollBackWithFullBuffer(t.Context(), cluster, c, time.Hour)
		expectError(t, err, client.ErrOutcomeUnknown)
		if result.Deleted.Count != record.MaxV4OperationCount || appliedCount != 1 ||
			!strings.Contains(err.Error(), "buffer_full") {
			t.Errorf("%d writes made %d deletions before %v; expected 1, 1000 and the cause",
				appliedCount, result.Deleted.Count, err)
		}
	})
}
