package core

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	// An owner reads the bucket for up to maxErasureCheckCount erasure queries at once, each erasureCheckParallelism streams at a time.
	maxErasureCheckCount    = 2
	erasureCheckParallelism = 4
	// maxRemnantQueryCount bounds the memory of the queries that wait for a slow listing. It is high, because a
	// caller needs the answers of all nodes in one round.
	maxRemnantQueryCount = 4096
)

var errErasurePending = errors.New("a stream may hold entries of the deleted account")

// history serves the requests about the past that are not for one shard's owner alone.
type history struct {
	*changefeed.Feed
	erasureCheckCount int
	// remnantQueries wait for a listing of this process's remnants. One is running unless there are none.
	remnantQueries []erasureQuery
	// wasDown says that the controller may have stored remnants in this process's stream.
	wasDown bool
	// membersVersion is the version of the map since which its members are known to be unchanged.
	membersVersion uint64
	// admissionVersion is that of the first adopted map that has this process, or 0.
	admissionVersion uint64
}

// erasureQuery asks whether the entries of shard through deletion have left the bucket.
type erasureQuery struct {
	call     replica.Call
	shard    record.ShardID
	deletion record.Position
	isOwner  bool
}

func (q *erasureQuery) reply(isErased bool) {
	state := record.ErasurePending
	if isErased && q.isOwner {
		state = record.ErasedByOwner
	} else if isErased {
		state = record.ErasedFromStream
	}
	q.call.Client.Commit(wire.AppendReply(q.call.Client.Buffer(), q.call.ID, []byte{byte(state)}))
}

func (h *history) observeMap(previous, next *clustermap.Map, self clustermap.Incarnation) {
	h.wasDown = h.wasDown || next.GetState(self) == clustermap.Down
	if h.admissionVersion == 0 && next.FindMember(self) != nil {
		h.admissionVersion = next.Version
	}
	if previous == nil || next.Version != previous.Version+1 || !slices.Equal(previous.Members, next.Members) {
		h.membersVersion = next.Version
	}
}

func (c *Core) newHistory() history {
	return history{Feed: changefeed.New(changefeed.Config{
		FindSource: c.host.FindChangeSource, GetMap: c.GetMap, GetNow: c.config.Executor.Now, GetClusterTimeMs: c.peers.GetClusterTimeMs,
		Retention: c.engine.GetHistoryRetention(),
	})}
}

// getExpiry serves the trims of this process's stream and, as the controller, those of absent members.
func (c *Core) getExpiry() logstream.Expiry {
	current := c.current.Map
	return logstream.Expiry{
		NowMs: c.peers.GetClusterTimeMs(), CheckpointAge: c.engine.GetCheckpointAge(),
		ReadCheckpoint: func(ctx context.Context, shard record.ShardID) (record.Position, error) {
			evidence := storage.Evidence{Shard: shard}
			if int(shard) < len(current.Shards) {
				evidence.Epoch = current.Shards[shard].Current().Epoch
			}
			checkpoint, err := c.engine.ReadCheckpoint(ctx, evidence)
			return checkpoint.Position, err
		},
	}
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
	shard, deletion := record.SelectShard(record.HashAccount(query.Account), len(c.current.Shards)), query.Deletion
	erasedIndex, isOwner := c.host.GetErasedIndex(shard)
	// The owner vouches for the members that are not up, so the client must be asking exactly the others.
	isOwner = isOwner && c.history.membersVersion <= query.MapVersion && query.MapVersion <= c.current.Version
	pending := erasureQuery{call, shard, deletion, isOwner}
	switch {
	case c.current.GetState(c.self) != clustermap.Up || query.MapVersion < c.history.admissionVersion:
		// The client's routes mean an earlier process at this address, whose stream this one does not know.
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, record.Errorf(record.CodeUnavailable, "this process is not up in map version %d", query.MapVersion)))
	case c.stream.HoldsEntries(shard, deletion):
		pending.reply(false)
	case !isOwner:
		c.checkOwnRemnants(pending)
	case erasedIndex < deletion.Index || c.history.erasureCheckCount == maxErasureCheckCount:
		pending.reply(false)
	default:
		c.checkAbsentStreams(pending)
	}
}

// checkOwnRemnants is the last check of every query. It finds the remnants that the stream's writer does not know.
func (c *Core) checkOwnRemnants(query erasureQuery) {
	switch h := &c.history; {
	case !h.wasDown:
		query.reply(true)
	case len(h.remnantQueries) == maxRemnantQueryCount:
		query.reply(false)
	default:
		if h.remnantQueries = append(h.remnantQueries, query); len(h.remnantQueries) == 1 {
			c.answerRemnantQueries()
		}
	}
}

// answerRemnantQueries shares one listing among the queries that arrived before it began.
func (c *Core) answerRemnantQueries() {
	stream, queryCount := logstream.Stream{Client: c.bucket.WithMaxAttempts(1), ID: c.self}, len(c.history.remnantQueries)
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		listing, err := stream.ListRemnants(ctx)
		return func() {
			for _, query := range c.history.remnantQueries[:queryCount] {
				query.reply(err == nil && !listing.HoldsEntries(query.shard, query.deletion))
			}
			if c.history.remnantQueries = slices.Delete(c.history.remnantQueries, 0, queryCount); len(c.history.remnantQueries) > 0 {
				c.answerRemnantQueries()
			}
		}
	})
}

// checkAbsentStreams is the owner's check of the streams of the processes that a client cannot ask.
func (c *Core) checkAbsentStreams(query erasureQuery) {
	members := slices.DeleteFunc(slices.Clone(c.current.Members), func(member clustermap.Member) bool {
		return member.State == clustermap.Up || member.IsCollected
	})
	client := c.bucket.WithMaxAttempts(1)
	c.history.erasureCheckCount++
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		err := client.Runtime.RunParallel(ctx, len(members), erasureCheckParallelism, func(ctx context.Context, index int) error {
			stream := logstream.Stream{Client: client, ID: members[index].Incarnation}
			if mayHold, err := stream.MayHoldEntries(ctx, query.shard, query.deletion); !mayHold {
				return err
			}
			return errErasurePending
		})
		return func() {
			if c.history.erasureCheckCount--; err != nil {
				query.reply(false)
			} else {
				c.checkOwnRemnants(query)
			}
		}
	})
}
