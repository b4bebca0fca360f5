package node

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/sim"
)

const (
	// Only data outside fuzzedScope has foreignValue.
	ownValue, foreignValue = "value in the scope", "value outside the scope"
	fuzzedShardCount       = 3
)

var fuzzedScope = security.Scope{AccountPrefix: "own:", Collections: []string{"own"}}

// scopedCluster runs what a token with fuzzedScope may send on a simulated node.
type scopedCluster struct {
	*sim.Cluster
	handler *clientHandler
}

func startScopedCluster(t testing.TB) *scopedCluster {
	settings := sim.NewSettings(3)
	settings.ShardCount, settings.Storage.HistoryRetention = fuzzedShardCount, 1000*time.Hour
	c := &scopedCluster{Cluster: sim.NewCluster(settings, nil), handler: &clientHandler{
		node:  &node{config: Config{Logger: slog.New(slog.DiscardHandler)}},
		grant: &security.Grant{Permission: security.PermissionData, Scope: fuzzedScope},
	}}
	t.Cleanup(c.Close)
	c.RequireReady()
	for names, value := range map[[2]string]string{
		{"own:a", "own"}: ownValue, {"own:a", "other"}: foreignValue, {"other", "own"}: foreignValue,
		{"other", "other"}: foreignValue,
	} {
		c.Execute(c.NewWrite(record.WriteHeader{Account: []byte(names[0])},
			record.Operation{Collection: []byte(names[1]), Key: []byte("k"), Value: []byte(value)}))
	}
	if c.RunFor(5 * time.Second); c.Err() != nil {
		t.Fatal(c.Err())
	}
	return c
}

// runRead returns the bytes that all nodes send for a request.
func (c *scopedCluster) runRead(frameType wire.FrameType, body []byte) []byte {
	recorder := new(wiretest.Recorder)
	for _, n := range c.Nodes {
		n.Process.Core.HandleClientOpen(recorder, wire.MinorVersion)
		defer n.Process.Core.HandleClientClose(recorder)
		if n.Process.Core.HandleClientFrame(recorder, frameType, append(codec.AppendUint64(nil, 1), body...)) != nil {
			return nil
		}
	}
	c.RunFor(200 * time.Millisecond)
	return recorder.Buffer()
}

// encodeAmbiguousChanges announces three positions more than the cluster has shards. A parser that follows that count
// finds the filter for losses. One that lowers it finds the filter of a foreign collection, and three timeline IDs.
func encodeAmbiguousChanges() []byte {
	const flagFilter, sinceUs, maxCount, maxBytes = 2, 1, 100, 127
	encoded := []byte{flagFilter, sinceUs, 0, maxCount, maxBytes, 0, fuzzedShardCount + 3}
	for shard := range byte(fuzzedShardCount) {
		encoded = append(encoded, shard, 0, 0, 0)
	}
	const foreignFilter, lossFilter = "\x00\x01\x05other", "\x88\x00\x01qshard.\x00"
	encoded = append(encoded, foreignFilter+"\x03\x01\x01\x01"+lossFilter+"\x81\x00"+"12345678"...)
	return append(encoded, 0, fuzzedShardCount+2)
}

func FuzzAuthorizedFrameStaysInScope(f *testing.F) {
	c := startScopedCluster(f)
	for _, account := range []string{"own:a", "other"} {
		for _, collection := range []string{"own", "other"} {
			query := record.Query{Account: []byte(account), Collection: []byte(collection), Key: []byte("k"), Limit: 9}
			atomic := record.Query{Kind: record.QueryAtomic, Account: query.Account}
			atomic.Key = record.AppendAtomicRead(nil, query)
			f.Add(byte(wire.FrameQuery), record.AppendQuery(nil, &atomic))
			for ; query.Kind <= record.QueryWait; query.Kind, query.Key = query.Kind+1, nil {
				f.Add(byte(wire.FrameQuery), record.AppendQuery(nil, &query))
			}
			request := change.Request{
				Origin: change.Origin{SinceUs: 1}, MaxCount: 100, MaxBytes: 10_000,
				Positions: []change.Position{{Shard: 0}, {Shard: 1}, {Shard: 2}},
				Filter:    change.Filter{AccountPrefix: account, Collections: []string{collection}},
			}
			f.Add(byte(wire.FrameChanges), change.AppendRequest(nil, &request))
			header := record.WriteHeader{Account: query.Account, OperationCount: 1}
			header.ID = record.RequestID{6: 0x70, 8: 0x80}
			f.Add(byte(wire.FrameWrite), record.AppendOperation(record.AppendWriteHeader(nil, &header),
				&record.Operation{Collection: query.Collection, Key: []byte("k")}))
			if account == "own:a" && collection == "own" &&
				!bytes.Contains(c.runRead(wire.FrameChanges, change.AppendRequest(nil, &request)), []byte(ownValue)) {
				f.Fatal("the stream lacks the value in the scope, so it could not show another")
			}
		}
	}
	f.Add(byte(wire.FrameChanges), encodeAmbiguousChanges())
	f.Add(byte(wire.FramePull), pull.AppendRequest(nil, &pull.Request{ShardCount: 1, Cursors: []pull.Cursor{{}}}))

	f.Fuzz(func(t *testing.T, typeNumber byte, body []byte) {
		switch frameType := wire.FrameType(typeNumber); {
		case c.handler.authorizeFrame(frameType, body) != nil:
		case frameType == wire.FrameWrite:
			checkWriteIsInScope(t, body)
		case bytes.Contains(c.runRead(frameType, body), []byte(foreignValue)) &&
			!bytes.Contains(body, []byte(foreignValue)):
			t.Errorf("frame type %d with the body %x read a value outside the scope", frameType, body)
		case c.Err() != nil:
			t.Fatal(c.Err())
		}
	})
}

// checkWriteIsInScope decodes the write as replicas do.
func checkWriteIsInScope(t *testing.T, body []byte) {
	write := record.ViewWrite(body)
	isInScope := strings.HasPrefix(string(write.Account), fuzzedScope.AccountPrefix) && !write.DeleteAccount
	for _, operation := range write.Operations() {
		isInScope = isInScope && string(operation.Collection) == fuzzedScope.Collections[0]
	}
	if !isInScope {
		t.Errorf("the write %x is outside the scope", body)
	}
}
