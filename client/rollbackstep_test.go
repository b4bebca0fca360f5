package client_test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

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
