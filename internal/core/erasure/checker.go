package erasure

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// An owner reads the bucket for up to MaxCheckCount queries at once, each checkParallelism streams at a time.
	MaxCheckCount    = 2
	checkParallelism = 16
	// checkAttemptCount keeps one throttled request of a hundred from failing the whole check.
	checkAttemptCount = 3
	// maxWaitingQueryCount bounds the memory of the queries that wait for a slow listing or for the controller.
	maxWaitingQueryCount = 4096
)

// Host is the replication protocol of this process. See replica.Host.
type Host interface {
	IsBeyondInheritedLog(record.ShardID, record.Position) bool
	FindLowestUnflushed(record.ShardID) record.Position
	MayStoreAnswers(settlingTime time.Duration) bool
}

// Config configures a Checker.
type Config struct {
	Self     clustermap.Incarnation
	Executor task.Executor
	Bucket   bucket.Client
	// UnmonitoredStore takes the PUT that must fail, which would otherwise count as a fault of the bucket.
	UnmonitoredStore bucket.Store
	Permits          *Permits
	Stream           *logstream.Writer
	Engine           *storage.Engine
	Host             Host
	Send             SendFunc
}

// Checker answers erasure queries. It runs on the event loop. It needs no lease, because what is erased stays so.
type Checker struct {
	Config
	current *clustermap.Map
	// completedIndexes has, for each shard, the highest deletion that this process has reported as erased.
	completedIndexes map[record.ShardID]uint64
	departures       departures
	checkCount       int
	members          members
	inventories      inventories
	fanOut           fanOut
}

// query asks whether the entries of shard through deletion are gone.
type query struct {
	client   wire.Sender
	callID   uint64
	shard    record.ShardID
	deletion record.Position
	// acceptsClusterState is record.Query.AcceptsClusterState.
	acceptsClusterState bool
	// checkedMap is the owner's map at the start of its check, and nil on any other process.
	checkedMap *clustermap.Map
	// isInherited says that an earlier owner may have reported the erasure.
	isInherited bool
}

func (q *query) reply(state record.ErasureState) {
	q.client.Commit(wire.AppendReply(q.client.Buffer(), q.callID, []byte{byte(state)}))
}

func (q *query) fail(failure *record.Error) {
	q.client.Commit(wire.AppendErrorReply(q.client.Buffer(), q.callID, failure))
}

// refuse ends a query whose check has no result. A reply of false could contradict an earlier one of true.
func (q *query) refuse(cause string) {
	q.fail(record.Errorf(record.CodeUnavailable, "the erasure in shard %d cannot be checked now: %s", q.shard, cause))
}

// NewChecker returns a Checker. SetMap must follow.
func NewChecker(config Config) *Checker {
	config.Bucket = config.Bucket.WithMaxAttempts(checkAttemptCount)
	return &Checker{
		Config: config, completedIndexes: map[record.ShardID]uint64{},
		members: members{received: map[clustermap.Incarnation]*watermark{}},
	}
}

// SetMap follows the process's map.
func (c *Checker) SetMap(next *clustermap.Map) {
	previous := c.current
	c.current = next
	c.departures.observeMap(previous, next, c.Executor.Now(), c.Permits.GetSettlingTime())
	c.forgetWatermarks()
	c.fanOut.observeMap(previous, next, c.Self)
}

// IsQuery reports whether a client's frame is for HandleQuery.
func IsQuery(frameType wire.FrameType, body []byte) bool {
	return frameType == wire.FrameQuery && len(body) > 0 && record.QueryKind(body[0]) == record.QueryErasure
}

// HandleQuery answers a primary's record.QueryErasure, now or later. body is valid only during the call.
func (c *Checker) HandleQuery(client wire.Sender, callID uint64, body []byte) {
	q := &query{client: client, callID: callID}
	parsed, err := record.ParseQuery(body)
	if err != nil {
		q.fail(record.ConvertError(err))
		return
	}
	if parsed.Deletion.Epoch < c.current.Source.PromotionEpoch {
		// Its index may be one of the source's log.
		q.fail(record.Errorf(record.CodeNotFound,
			"revision %s is not from this cluster's time as the primary; delete the account again there",
			parsed.Deletion))
		return
	}
	q.shard = record.SelectShard(record.HashAccount(parsed.Account), len(c.current.Shards))
	q.deletion, q.acceptsClusterState = parsed.Deletion, parsed.AcceptsClusterState
	store := c.Engine.FindShard(q.shard)
	if store != nil {
		store.ExpediteErasure()
	}
	switch {
	case c.current.GetState(c.Self) != clustermap.Up || parsed.MapVersion < c.fanOut.admissionVersion:
		// The client's routes mean an earlier process at this address, whose stream this one does not know.
		q.fail(record.Errorf(record.CodeUnavailable, "this process is not up in map version %d", parsed.MapVersion))
	case store != nil && c.canAnswerAsOwner(parsed.MapVersion):
		c.checkAsOwner(q, store, parsed.Account)
	default:
		c.answerForSelf(q, parsed.MapVersion)
	}
}

// replyPending says false, unless the erasure may have been reported before a change that restarted a wait.
func (c *Checker) replyPending(q *query, cause string) {
	if q.isInherited || q.deletion.Index <= c.completedIndexes[q.shard] {
		q.refuse(cause)
	} else {
		q.reply(record.ErasurePending)
	}
}

func (c *Checker) checkAsOwner(q *query, store *storage.Shard, account []byte) {
	q.checkedMap, q.isInherited = c.current, store.IsInherited(q.deletion.Index)
	switch cause := c.findUnsettledCause(q); {
	case c.Host.IsBeyondInheritedLog(q.shard, q.deletion):
		q.fail(record.Errorf(record.CodeNotFound,
			"the shard's log ends before revision %s; a loss or a restore has undone the deletion, so repeat it",
			q.deletion))
	case c.Stream.HoldsEntries(q.shard, q.deletion):
		q.reply(record.ErasurePending)
	case store.IsErasedIndexUnknown(q.deletion.Index):
		q.refuse("its new owner has not yet collected the tables of the previous one")
	case store.GetErasedIndex() < q.deletion.Index:
		q.reply(record.ErasurePending)
	case cause != "":
		c.replyPending(q, cause)
	case c.checkCount >= MaxCheckCount:
		q.refuse("its owner has reached the limit of concurrent checks")
	default:
		c.checkCount++
		store.CheckStoredTables(slices.Clone(account), q.deletion, func(isErased bool, failure *record.Error) {
			switch {
			case !c.finishCheck(q, isErased, failure):
			case q.checkedMap.ClusterVersion >= clusterversion.V5:
				c.checkWatermarks(q)
			default:
				c.enqueueInventory(q)
			}
		})
	}
}

// findUnsettledCause returns why the bucket may still apply a PUT with the account that no watermark covers, or "".
func (c *Checker) findUnsettledCause(q *query) string {
	if c.Engine.GetSettledIndex(q.shard) < q.deletion.Index {
		return "PUTs of its earlier tables may not have expired yet"
	}
	return c.departures.findUnsettledCause(c.current, q.shard, c.Executor.Now(), c.Permits.GetSettlingTime())
}

// finishCheck ends a check that checkCount includes. It answers q unless that has passed.
func (c *Checker) finishCheck(q *query, isErased bool, failure *record.Error) (hasPassed bool) {
	c.checkCount--
	if failure != nil {
		q.fail(failure)
	} else if !isErased {
		q.reply(record.ErasurePending)
	}
	return isErased && failure == nil
}

// purgeCache checks this process's cache, and then calls next.
func (c *Checker) purgeCache(q *query, next func(*query)) {
	c.Engine.PurgeShard(q.shard, q.deletion.Index, func(isPurged bool) {
		if isPurged {
			next(q)
		} else {
			// Any table of the shard that is being written or removed has this effect, whatever it holds.
			q.refuse("this node is still updating its copies of the shard's tables")
		}
	})
}

// completeErasure ends the owner's check.
func (c *Checker) completeErasure(q *query) {
	c.completedIndexes[q.shard] = max(c.completedIndexes[q.shard], q.deletion.Index)
	switch {
	case !q.acceptsClusterState || q.checkedMap.ClusterVersion < clusterversion.V5:
		q.reply(record.ErasedByOwner)
	case c.inventories.isExpiryEnforced:
		q.reply(record.ErasedInCluster)
	default:
		q.reply(record.ErasedUnlessLatePut)
	}
}
