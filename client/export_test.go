package client_test

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// serveLossEpoch answers for an idle shard whose loss epoch has risen, by a loss report or else by a cold start.
func serveLossEpoch(lossEpoch record.Epoch, hasReport bool) func(*wiretest.Request) {
	return func(request *wiretest.Request) {
		parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
		start := parsed.Positions[0]
		section := change.Section{End: change.Position{Shard: start.Shard, NextIndex: 9, LossEpoch: lossEpoch}}
		section.End.OpeningEpoch = lossEpoch + 1
		if !hasReport && !parsed.IsOpening() && start.OpeningEpoch <= lossEpoch {
			section.State, section.Failure = change.Failed, record.Errorf(record.CodeCursorExpired, "no branch epoch")
		}
		if hasReport && !parsed.IsOpening() && start.LossEpoch < lossEpoch {
			section.Items = []change.Item{{Revision: record.Position{Epoch: 1, Index: 8}, LossEpoch: lossEpoch}}
		}
		replyWithSection(request, section)
	}
}

func newExportPage(hasMore bool, keys ...string) record.Page {
	page := record.Page{Revision: scriptedRevision, Snapshot: 9, HasMore: hasMore}
	for _, key := range keys {
		page.Rows = append(page.Rows, record.Row{Collection: []byte("posts"), Key: []byte(key)})
	}
	return page
}

// startStepwiseExport takes each record in an iteration of its own, and appends its key to keys.
func startStepwiseExport(t *testing.T, c *client.Client, at time.Time, keys *string) *pendingCall {
	return startCall(t, func(ctx context.Context) error {
		snapshot, err := c.OpenSnapshot(ctx, findAccount(1), at)
		for hasMore := true; hasMore && err == nil; time.Sleep(time.Second) {
			hasMore = false
			for stored, readErr := range client.WithElementTimeout(ctx, time.Minute, snapshot.Records) {
				*keys, hasMore, err = *keys+stored.Key, true, readErr
				break
			}
		}
		return err
	})
}

func TestResumedSnapshotReadsEachPageOnce(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		keys, owner := "", cluster.Nodes[0]
		pending := startStepwiseExport(t, c, time.Time{}, &keys)
		owner.Receive().ReplyWithPage(newExportPage(true, "1", "2"))
		last := owner.Receive()
		owner.SetHandler(refuseWith(record.CodeRequestExpired))
		synctest.Wait()
		last.ReplyWithPage(newExportPage(false, "3", "4"))
		pending.expect()
		if keys != "1234" {
			t.Errorf("the exported keys are %q, expected 1234", keys)
		}
	})
}

func TestPastExportOutlastsCleanColdStart(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending, owner := startStepwiseExport(t, c, time.Unix(1, 0), new(string)), cluster.Nodes[0]
		serveLossEpoch(2, false)(owner.Receive())
		owner.Receive().ReplyWithPage(newExportPage(true, "1"))
		last := owner.Receive()
		owner.SetHandler(serveLossEpoch(3, false))
		last.ReplyWithPage(newExportPage(false, "2"))
		pending.expect()
	})
}

// The gateway makes these calls when a stalled export yields its slot to a waiting one.
func TestSnapshotOutlastsWriteAfterItsLastPageIsDropped(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c, ctx := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()}), clustertest.NewContext(t)
	// The owner keeps no snapshot of the small page, and must keep that of the large one.
	for account, valueBytes := range map[string]int{"small": 0, "large": 100_000} {
		putRecord := func(key string) {
			_, err := c.Put(ctx, account, "posts", key, make([]byte, valueBytes))
			expectError(t, err)
		}
		putRecord("1")
		putRecord("2")
		snapshot, err := c.OpenSnapshot(ctx, account, time.Time{})
		expectError(t, err)
		keys := ""
		for index := range 5 {
			snapshot.Records(ctx)(func(stored client.Record, err error) bool {
				expectError(t, err)
				keys += stored.Key
				return false
			})
			if index%2 == 0 && index < 4 {
				snapshot.UnreadRecord()
			}
			snapshot.DropPages()
			putRecord("3")
		}
		snapshot.Close()
		if keys != "1122" {
			t.Errorf("the export of %s has the keys %q, expected 1 and 2 twice", account, keys)
		}
	}
}

func TestExportOfChangedAccountContinuesFromHistory(t *testing.T) {
	replyWith := func(page record.Page) func(*wiretest.Request) {
		return func(request *wiretest.Request) { request.ReplyWithPage(page) }
	}
	first, changed, past := newExportPage(true, "1"), newExportPage(false, "x"), newExportPage(true, "2")
	first.Snapshot, changed.Snapshot, past.Snapshot = record.NewSnapshotID(1, 1, 1_800_000_000_000), 0, 0
	changed.Revision.Index++
	for name, test := range map[string]struct {
		lastReply    func(*wiretest.Request)
		expectedKeys string
		expected     []error
	}{
		"kept":             {replyWith(newExportPage(false, "3")), "123", nil},
		"beyond retention": {refuseWith(record.CodeCursorExpired), "12", []error{client.ErrUnavailable}},
		"previous release": {replyWith(record.Page{}), "12", []error{client.ErrUnavailable}},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				keys, owner := "", cluster.Nodes[0]
				pending := startStepwiseExport(t, c, time.Time{}, &keys)
				owner.Receive().ReplyWithPage(first)
				refuseWith(record.CodeRequestExpired)(owner.Receive())
				owner.Receive().ReplyWithPage(changed)
				for index, reply := range []func(*wiretest.Request){replyWith(past), test.lastReply} {
					request := owner.Receive()
					if query := request.Query(); !query.IsExportAtRevision() || query.Snapshot != first.Snapshot ||
						query.CursorRevision != first.Revision || string(query.Key) != "12"[index:][:1] {
						t.Fatalf("query %d is %+v, expected one at the first page's revision", index, query)
					}
					reply(request)
				}
				if pending.expect(test.expected...); keys != test.expectedKeys {
					t.Errorf("the exported keys are %q, expected %q", keys, test.expectedKeys)
				}
			})
		})
	}
}

func TestExportOutlastsWriteAndEvictionOfItsSnapshot(t *testing.T) {
	const recordCount, maxSnapshotCount = 2500, 256
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c, ctx := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()}), clustertest.NewContext(t)
	putRecords := func(value string) {
		write := client.Write{Account: "alice"}
		for index := range recordCount {
			write.Operations = append(write.Operations,
				client.Operation{Collection: "posts", Key: strconv.Itoa(index), Value: []byte(value)})
		}
		_, err := c.Write(ctx, write)
		expectError(t, err)
	}
	putRecords("old")
	snapshot, err := c.OpenSnapshot(ctx, "alice", time.Time{})
	expectError(t, err)
	putRecords("new")
	for range maxSnapshotCount {
		_, err = c.OpenSnapshot(ctx, "alice", time.Time{})
		expectError(t, err)
	}
	oldCount := 0
	for stored, err := range snapshot.Records(ctx) {
		if expectError(t, err); string(stored.Value) != "old" {
			t.Fatalf("the record %s has the value %q, expected the snapshot's", stored.Key, stored.Value)
		}
		oldCount++
	}
	if oldCount != recordCount {
		t.Errorf("the export has %d records, expected %d", oldCount, recordCount)
	}
}
