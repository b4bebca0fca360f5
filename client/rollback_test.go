package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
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

// serveRollbackWithRestart serves a difference of two writes. After the first, the loss epoch rises, with losses.
func serveRollbackWithRestart(losses []change.Item) func(*wiretest.Request) {
	var lossEpoch atomic.Uint32
	return func(request *wiretest.Request) {
		switch request.Type {
		case wire.FrameQuery:
			query, _ := record.ParseQuery(request.Body)
			request.ReplyWithPage(newDifferencePage(&query, record.MaxV4OperationCount+1, query.Limit))
		case wire.FrameWrite:
			lossEpoch.Store(3)
			acknowledge(request)
		default:
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			section := change.Section{End: change.Position{
				NextIndex: 100, OpeningEpoch: 2, LossEpoch: record.Epoch(lossEpoch.Load()),
			}}
			if !parsed.IsOpening() {
				section.Items = losses
			}
			replyWithSection(request, section)
		}
	}
}

func TestRollbackFailsAfterLossButNotAfterColdStart(t *testing.T) {
	for _, test := range []struct {
		losses   []change.Item
		expected []error
	}{{}, {[]change.Item{{LossEpoch: 3}}, []error{client.ErrOutcomeUnknown}}} {
		runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
			cluster.Nodes[0].SetHandler(serveRollbackWithRestart(test.losses))
			cluster.Nodes[1].SetHandler(serveLog)
			rollback, err := c.client.BeginRollback(t.Context(), client.RollbackOptions{At: time.Now()})
			expectError(t, err)
			_, err = rollback.Apply(t.Context(), findAccount(0))
			expectError(t, err, test.expected...)
			expectError(t, rollback.CheckLosses(t.Context()), test.expected...)
		})
	}
}

func TestRollbackKeepsWriteBeforeLateFirstAnswer(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	options, ctx := client.Options{Endpoints: cluster.GetEndpoints()}, clustertest.NewContext(t)
	user, operator, at := newClient(t, options), newClient(t, options), time.Now()
	_, err := user.Put(ctx, "alice", "posts", "bad", nil)
	expectError(t, err)
	var postErr error
	delayFirstAnswer := sync.OnceFunc(func() {
		time.Sleep(2 * time.Second)
		_, postErr = user.Put(ctx, "alice", "posts", "new", nil)
	})
	operator.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		delayFirstAnswer()
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	rollbackOptions := client.RollbackOptions{At: at, StepTimeout: clustertest.Timeout}
	rollbackOptions.SaveStart = func(start string) error {
		rollbackOptions.Start = start
		return nil
	}
	// The second run resumes the first.
	for _, deletedCount := range []int{1, 0} {
		result, err := operator.RollBackAccount(ctx, "alice", rollbackOptions)
		expectError(t, err)
		expectError(t, postErr)
		if result.Deleted.Count != deletedCount || result.Conflicts.Count != 1 ||
			result.Conflicts.Names[0].Key != "new" {
			t.Errorf("the result is %+v, expected %d deletions, and a conflict for the key new", result, deletedCount)
		}
	}
}

// newDifferencePage returns up to pageRowCount of the keys 1 through keyCount, which were all created since.
func newDifferencePage(query *record.Query, keyCount, pageRowCount int) (page record.Page) {
	key, _ := strconv.Atoi(string(query.Key))
	for key < keyCount && len(page.Rows) < min(query.Limit, pageRowCount) {
		key++
		page.Rows = append(page.Rows, record.Row{
			Collection: []byte("posts"), Key: fmt.Appendf(nil, "%06d", key), Revision: scriptedRevision,
			Value: record.AppendDifference(nil, record.Difference{ExistsNow: true}),
		})
	}
	page.Revision, page.HasMore = scriptedRevision, key < keyCount
	return page
}

// expectRollbackWrites checks the operation count of each write of a rollback. The shard's checkpoint is always
// beyond a write's IfUnchangedAfter.
func expectRollbackWrites(t *testing.T, readPage func(*record.Query) record.Page, expectedCounts ...int) {
	runScriptedWith(t, []int{1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		var mutex sync.Mutex
		var operationCounts []int
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
			switch write := record.ViewWrite(request.Body); {
			case request.Type == wire.FrameQuery:
				query, _ := record.ParseQuery(request.Body)
				request.ReplyWithPage(readPage(&query))
			case request.Type != wire.FrameWrite:
				replyWithSection(request, change.Section{End: change.Position{NextIndex: 100, OpeningEpoch: 2}})
			case !write.IfUnchangedAfter.IsZero():
				request.Refuse(record.CodeConditionFailed)
			default:
				mutex.Lock()
				operationCounts = append(operationCounts, write.OperationCount)
				mutex.Unlock()
				acknowledge(request)
			}
		})
		_, err := c.RollBackAccount(t.Context(), findAccount(0),
			client.RollbackOptions{At: time.Now(), StepTimeout: time.Second})
		expectError(t, err)
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Equal(operationCounts, expectedCounts) {
			t.Errorf("the writes have %v operations, expected %v", operationCounts, expectedCounts)
		}
	})
}

func TestRollbackJoinsShortPagesInOneWrite(t *testing.T) {
	expectRollbackWrites(t, func(query *record.Query) record.Page { return newDifferencePage(query, 1000, 128) }, 1000)
	expectRollbackWrites(t,
		func(query *record.Query) record.Page { return newDifferencePage(query, 1001, 128) }, 1000, 1)
}

func TestRollbackFillsWriteWithValuesOfDeletedRecords(t *testing.T) {
	expectRollbackWrites(t, func(query *record.Query) record.Page {
		page := newDifferencePage(query, 6, 1)
		page.Rows[0].Value = record.AppendDifference(nil,
			record.Difference{ExistedThen: true, PastValue: make([]byte, record.MaxValueBytes)})
		return page
	}, 4, 2)
}

func TestRollbackOfOnePageOutlastsCheckpoints(t *testing.T) {
	expectRollbackWrites(t, func(query *record.Query) record.Page {
		page := newDifferencePage(query, 1, 1)
		page.Rows[0].Value = record.AppendDifference(nil, record.Difference{ExistedThen: true})
		return page
	}, 1)
}

func TestResumedRollbackComparesForLongerThanStepTimeout(t *testing.T) {
	expectRollbackWrites(t, func(query *record.Query) record.Page {
		time.Sleep(500 * time.Millisecond)
		page := newDifferencePage(query, 10, 1)
		if page.HasMore && query.KeysOnly {
			page.Rows[0].Value = nil
		}
		return page
	}, 1)
}

// The difference is one record, and then ten pages of 1 s each. Only those without a difference restart the timeout.
func TestRollbackPlanOutlastsMassExpiry(t *testing.T) {
	const timeout, pageCount = 3 * time.Second, 11
	for _, test := range []struct {
		areExpired bool
		expected   []error
	}{{true, nil}, {false, []error{client.ErrUnavailable}}} {
		runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			var writeCount atomic.Int32
			cluster.Announce(cluster.AssignShards(0, 0))
			cluster.Nodes[0].SetHandler(func(request *wiretest.Request) {
				switch request.Type {
				case wire.FrameQuery:
					query := request.Query()
					page := newDifferencePage(&query, pageCount, 1)
					if len(query.Key) > 0 {
						if time.Sleep(time.Second); test.areExpired {
							page.Rows[0].Value = nil
						}
					}
					request.ReplyWithPage(page)
				case wire.FrameWrite:
					writeCount.Add(1)
					acknowledge(request)
				default:
					replyWithSection(request, change.Section{End: change.Position{NextIndex: 100, OpeningEpoch: 2}})
				}
			})
			gateway, start := client.Gateway{Client: c}, time.Now()
			options := client.RollbackOptions{At: start}
			begun, err := gateway.BeginAccountRollback(t.Context(), findAccount(0), options, start)
			expectError(t, err)
			result, err := gateway.ApplyRollback(t.Context(), begun, findAccount(0), start.Add(timeout), timeout)
			expectError(t, err, test.expected...)
			if isDone := result.Deleted.Count == 1 && writeCount.Load() == 1; isDone != test.areExpired {
				t.Errorf("%d writes made %d deletions", writeCount.Load(), result.Deleted.Count)
			}
			time.Sleep(time.Second) // Virtual time, in which the handler ends.
		})
	}
}
