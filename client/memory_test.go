package client_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestIdleConnectionKeepsNoLargeBatch(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { request.Acknowledge(scriptedRevision) })
		for range 3 {
			_, err := c.Put(t.Context(), "alice", "posts", "1", make([]byte, record.MaxValueBytes))
			expectError(t, err)
			synctest.Wait()
			if sizeBytes := c.SumBatchCapacities(); sizeBytes > dispatch.MaxIdleBufferBytes {
				t.Fatalf("the idle client keeps %d bytes, expected at most %d", sizeBytes, dispatch.MaxIdleBufferBytes)
			}
		}
	})
}

func TestLargeRepliesTakeTurnsAndOutlastStalledNode(t *testing.T) {
	runScripted(t, client.Options{MaxReceiveBytes: 1}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		makeValue := func(key []byte) []byte { return bytes.Repeat(key, record.MaxValueBytes) }
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) {
			key := request.Query().Key
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Key: key, Value: makeValue(key)}}})
		})
		startCall(t, func(ctx context.Context) error {
			_, err := c.Get(ctx, findAccount(0), "posts", "1")
			return err
		})
		stalled := cluster.Nodes[0].Receive()
		stalled.SendRaw(wire.AppendReply(nil, stalled.GetCallID(), makeValue([]byte("s")))[:1000])
		// The network delivers in fake time, which synctest.Wait does not advance.
		time.Sleep(20 * time.Millisecond)

		var records []client.Record
		for index, key := range []string{"a", "b", "c"} {
			startedAt := time.Now()
			stored, err := c.Get(t.Context(), findAccount(1), "posts", key)
			expectError(t, err)
			records = append(records, stored)
			if delay := time.Since(startedAt); delay > time.Second || (delay > 100*time.Millisecond) != (index == 0) {
				t.Errorf("read %d took %v, expected only the first to wait, for under 1 s", index, delay)
			}
		}
		for _, stored := range records {
			if !bytes.Equal(stored.Value, makeValue([]byte(stored.Key))) {
				t.Errorf("a later reply has changed the value of %s", stored.Key)
			}
		}
	})
}

func TestUnreservedLargeReplyIsSkippedAtItsHeader(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		page := record.Page{Rows: []record.Row{{Value: bytes.Repeat([]byte("v"), record.MaxValueBytes)}}}
		var reservedBytes int
		startGet := func(key string, hasMemory bool) *pendingCall {
			return startCall(t, func(ctx context.Context) error {
				stored, err := c.Get(client.WithReservation(ctx, func(sizeBytes int) bool {
					if hasMemory {
						reservedBytes += sizeBytes
					}
					return hasMemory
				}), findAccount(0), "posts", key)
				if err == nil && !bytes.Equal(stored.Value, page.Rows[0].Value) {
					t.Errorf("the value of %s is wrong", key)
				}
				return err
			})
		}
		refused := startGet("refused", false)
		request := cluster.Nodes[0].Receive()
		frame := wire.AppendReply(nil, request.GetCallID(), page.Rows[0].Value)
		request.SendRaw(frame[:1000])
		refused.expect(client.ErrNotReserved, client.ErrBufferFull)
		request.SendRaw(frame[1000:])

		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { request.ReplyWithPage(page) })
		startGet("admitted", true).expect()
		if extraBytes := reservedBytes - record.MaxValueBytes; extraBytes < 0 || extraBytes > 1000 {
			t.Errorf("%d bytes were reserved, expected about %d", reservedBytes, record.MaxValueBytes)
		}
	})
}

func TestLargeReplyToAbandonedCallTakesNoMemory(t *testing.T) {
	runScripted(t, client.Options{MaxReceiveBytes: 1}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		page := record.Page{Rows: []record.Row{{Value: make([]byte, record.MaxValueBytes)}}}
		cluster.Nodes[1].SetHandler(func(request *wiretest.Request) { request.ReplyWithPage(page) })
		pending := startCall(t, func(ctx context.Context) error {
			_, err := c.Get(ctx, findAccount(0), "posts", "1")
			return err
		})
		request := cluster.Nodes[0].Receive()
		abandoned := wire.AppendReply(nil, request.GetCallID()+1, make([]byte, record.MaxValueBytes))
		request.SendRaw(abandoned[:1000])
		// The network delivers in fake time, which synctest.Wait does not advance.
		time.Sleep(20 * time.Millisecond)

		startedAt := time.Now()
		_, err := c.Get(t.Context(), findAccount(1), "posts", "1")
		expectError(t, err)
		if delay := time.Since(startedAt); delay > 100*time.Millisecond {
			t.Errorf("the read took %v, as if the abandoned reply had a turn", delay)
		}
		request.SendRaw(abandoned[1000:])
		request.ReplyWithPage(page)
		pending.expect()
	})
}
