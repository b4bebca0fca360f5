package client_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// goldenFile is shared with the tests of the TypeScript client.
const goldenFile = "../api/client-frames.json"

var shouldUpdateGolden = flag.Bool("update-golden", false, "rewrite "+goldenFile)

var (
	goldenPosition  = record.Position{Epoch: 0xf0000002, Index: 1<<40 + 3}
	goldenRevision  = client.Revision(goldenPosition.String())
	goldenTimelines = record.Timelines{{FirstEpoch: 2, ID: 9}, {FirstEpoch: 0xf0000000, ID: 0xf102030405060708}}
	goldenRequestID = client.RequestID{1, 2, 3, 4, 5, 6, 0x77, 8, 0x99, 10, 11, 12, 13, 14, 15, 16}
	goldenTime      = time.UnixMicro(1_800_000_000_123_456)
)

// goldenCalls each send one request to the owner of the account alice.
var goldenCalls = map[string]func(context.Context, *client.Client) (any, error){
	"write": func(ctx context.Context, c *client.Client) (any, error) {
		return c.Write(ctx, client.Write{
			Account: "alice", ID: goldenRequestID, IfAccountRevision: goldenRevision, Operations: []client.Operation{
				{Collection: "c", Key: "😀", Value: []byte{0, 0xff}, IfAbsent: true},
				{Collection: "c", Key: "～", Delete: true, IfRevision: goldenRevision},
			},
		})
	},
	"timeline_write": func(ctx context.Context, c *client.Client) (any, error) {
		revision := client.Revision(goldenTimelines.GetRevision(goldenPosition).String())
		return c.Write(ctx, client.Write{
			Account: "alice", ID: goldenRequestID, IfAccountRevision: revision,
			Operations: []client.Operation{{Collection: "c", Key: "～", Delete: true, IfRevision: revision}},
		})
	},
	"delete_account": func(ctx context.Context, c *client.Client) (any, error) {
		return c.Write(ctx, client.Write{Account: "alice", ID: goldenRequestID, DeleteAccount: true})
	},
	"get": func(ctx context.Context, c *client.Client) (any, error) { return c.Get(ctx, "alice", "c", "k") },
	"get_if_changed": func(ctx context.Context, c *client.Client) (any, error) {
		stored, _, err := c.GetIfChanged(ctx, "alice", "c", "k", goldenRevision)
		return stored, err
	},
	"account_revision": func(ctx context.Context, c *client.Client) (any, error) {
		return c.GetAccountRevision(ctx, "alice")
	},
	"list": func(ctx context.Context, c *client.Client) (any, error) {
		options := client.ListOptions{Limit: 300, Cursor: "ÿz", Reverse: true, Start: "ÿa", Prefix: "ÿ", KeysOnly: true}
		return c.List(ctx, "alice", "c", options)
	},
	"export": func(ctx context.Context, c *client.Client) (any, error) {
		return c.OpenSnapshot(ctx, "alice", time.Time{})
	},
}

func recordGoldenRequests(t *testing.T) map[string][]byte {
	cluster, messages := wiretest.Start(t, 1, 1), map[string][]byte{}
	c := newClient(t, client.Options{Endpoints: []string{cluster.Nodes[0].Address}})
	for name, call := range goldenCalls {
		pending := startCall(t, func(context.Context) error {
			_, err := call(t.Context(), c)
			return err
		})
		request := cluster.Nodes[0].Receive()
		messages[name] = wire.EndFrame(
			append(wire.BeginRequest(nil, request.Type, wire.CauseCallFlag|1), request.Body...), 0)
		request.Refuse(record.CodeNotFound)
		pending.expect(client.ErrNotFound)
	}
	return messages
}

func addGoldenQueriesAndReplies(messages map[string][]byte) {
	account, collection, key := []byte("alice"), []byte("c"), []byte("k")
	messages["difference_query"] = record.AppendQuery(nil, &record.Query{
		Kind: record.QueryDifference, Account: account, Collection: collection, Key: key, Limit: 1000,
		Shard: 300, Snapshot: 1<<64 - 1, AtUs: goldenTime.UnixMicro(), CursorRevision: goldenPosition,
	})
	messages["erasure_query"] = record.AppendQuery(nil, &record.Query{
		Kind: record.QueryErasure, AcceptsExpiry: true, Account: account, MapVersion: 200, Deletion: goldenPosition,
	})
	page := record.AppendRow(nil, &record.Row{
		Collection: collection, Key: key, Revision: goldenPosition, Value: account,
	})
	messages["page_reply"] = wire.AppendReply(nil, 1, record.AppendPageTrailer(page, goldenPosition, 1<<64-1, true))
	messages["condition_reply"] = wire.AppendErrorReply(nil, 2, record.NewConditionError(1))
	refusal := record.NewRefusal(record.CodeBufferFull, record.CauseNode, 250*time.Millisecond, "full")
	messages["overload_reply"] = wire.AppendErrorReply(nil, wire.CauseCallFlag|3, refusal)
}

func addGoldenRoutes(messages map[string][]byte) {
	nodes := []wire.RouteNode{{ID: "a", Address: "a:1"}, {ID: "b", Address: "b:1"}, {ID: "c", Address: "c:1"}}
	first := &wire.Routes{MapVersion: 7, Nodes: nodes[:2], Owners: []int{0, 1, wire.NoNode, 1, 0}}
	second := &wire.Routes{MapVersion: 9, Nodes: nodes[1:], Owners: []int{wire.NoNode, 0, 1, 0, 0}}
	first.Digest, second.Digest = wire.ComputeDigest(first), wire.ComputeDigest(second)
	messages["routes"] = wire.AppendRoutes(nil, first)
	messages["whole_route_update"] = wire.AppendRouteUpdate(nil, nil, first)
	messages["route_update"] = wire.AppendRouteUpdate(nil, first, second)
	messages["empty_route_update"] = wire.AppendRouteUpdate(nil, second, second)
}

func addGoldenChanges(t *testing.T, messages map[string][]byte) {
	timeUs := goldenTime.UnixMicro()
	cursor, err := change.NewCursor("golden", 12, 1, 2, timeUs)
	expectError(t, err)
	for index, nextIndex := range []uint64{0, 1 << 40, 5, 5, 5, 6} {
		cursor.Positions[index].NextIndex = nextIndex
	}
	cursor.IssuedUs, cursor.Positions[1].LossEpoch = timeUs+1, goldenPosition.Epoch
	messages["cursor"] = []byte(cursor.String())
	request := cursor.NewRequest([]record.ShardID{3})
	request.Wait = time.Second
	messages["change_request"] = change.AppendRequest(nil, request)
	const bodyOffset = wire.HeaderBytes + 8
	messages["change_reply"] = change.AppendReply(nil, &change.Reply{NowUs: timeUs, Sections: []change.Section{
		{End: cursor.Positions[1], State: change.HasMore, Items: []change.Item{
			{Revision: goldenPosition, TimeUs: timeUs, Write: messages["write"][bodyOffset:]},
			{Revision: goldenPosition, TimeUs: timeUs, Write: messages["delete_account"][bodyOffset:]},
			{Revision: goldenPosition, TimeUs: timeUs, LossEpoch: goldenPosition.Epoch},
		}},
		{End: cursor.Positions[0], State: change.Failed, Failure: record.Errorf(record.CodeCursorExpired, "gone")},
	}})
	addGoldenTimelines(cursor, messages)
}

func addGoldenTimelines(cursor *change.Cursor, messages map[string][]byte) {
	current := goldenTimelines.GetCurrentID()
	for index, id := range []record.TimelineID{0, current, current, current, goldenTimelines[0].ID, current} {
		cursor.Positions[index].Timeline = id
	}
	messages["timelines"] = record.AppendTimelines(nil, goldenTimelines)
	messages["timeline_cursor"] = []byte(cursor.String())
	messages["timeline_change_request"] = change.AppendRequest(nil, cursor.NewRequest([]record.ShardID{3}))
	messages["timeline_change_reply"] = change.AppendReply(nil, &change.Reply{Sections: []change.Section{
		{End: cursor.Positions[1], Items: []change.Item{{Revision: goldenPosition, LossEpoch: goldenPosition.Epoch}}},
	}})
}

func TestFramesMatchGoldenFile(t *testing.T) {
	messages := recordGoldenRequests(t)
	addGoldenQueriesAndReplies(messages)
	addGoldenRoutes(messages)
	addGoldenChanges(t, messages)
	texts := map[string]string{}
	for name, message := range messages {
		texts[name] = hex.EncodeToString(message)
	}
	actual, err := json.MarshalIndent(texts, "", "  ")
	expectError(t, err)
	actual = append(actual, '\n')
	if *shouldUpdateGolden {
		expectError(t, os.WriteFile(goldenFile, actual, 0o600))
	}
	expected, err := os.ReadFile(goldenFile)
	if err != nil || string(actual) != string(expected) {
		t.Errorf("the frames are\n%s\nbut %s has (%v)\n%s", actual, goldenFile, err, expected)
	}
}
