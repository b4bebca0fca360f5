package core

import (
	"context"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxErasureCheckCount bounds the erasure queries that list the bucket at once.
const maxErasureCheckCount = 2

// history serves the requests about the past that are not for one shard's owner alone.
type history struct {
	*changefeed.Feed
	erasureCheckCount int
}

func (c *Core) newHistory() history {
	return history{Feed: changefeed.New(changefeed.Config{
		FindSource: c.host.FindChangeSource, GetMap: c.GetMap, GetNow: c.config.Executor.Now, GetClusterTimeMs: c.peers.GetClusterTimeMs,
		Retention: c.engine.GetHistoryRetention(),
	})}
}

func isErasureQuery(frameType wire.FrameType, body []byte) bool {
	return frameType == wire.FrameQuery && len(body) > 0 && record.QueryKind(body[0]) == record.QueryErasure
}

// handleErasureQuery needs no confirmation, because what is erased stays so.
func (c *Core) handleErasureQuery(call replica.Call, body []byte) {
	query, err := record.ParseQuery(body)
	if err != nil {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, record.ConvertError(err)))
		return
	}
	reply := func(state record.ErasureState) {
		call.Client.Commit(wire.AppendReply(call.Client.Buffer(), call.ID, []byte{byte(state)}))
	}
	shard, deletionIndex := record.SelectShard(record.HashAccount(query.Account), len(c.current.Shards)), query.Snapshot
	switch erasedIndex, isOwner := c.host.GetErasedIndex(shard); {
	case c.stream.HoldsEntries(shard, deletionIndex):
		reply(record.ErasurePending)
	case !isOwner:
		reply(record.ErasedFromStream)
	case erasedIndex < deletionIndex || c.history.erasureCheckCount == maxErasureCheckCount:
		reply(record.ErasurePending)
	default:
		c.checkStoppedStreams(reply)
	}
}

// checkStoppedStreams looks at the streams of the processes that a client cannot ask.
func (c *Core) checkStoppedStreams(reply func(record.ErasureState)) {
	members, client := c.current.Members, c.bucket.WithMaxAttempts(1)
	c.history.erasureCheckCount++
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		state := record.ErasedByOwner
		for _, member := range members {
			if member.State == clustermap.Up || member.IsCollected {
				continue
			}
			if hasSegments, err := (logstream.Stream{Client: client, ID: member.Incarnation}).HasSegments(ctx); hasSegments || err != nil {
				state = record.ErasurePending
				break
			}
		}
		return func() {
			c.history.erasureCheckCount--
			reply(state)
		}
	})
}
