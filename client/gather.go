package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// fetchRetryDelay separates the requests to a node that has failed one.
	fetchRetryDelay = 50 * time.Millisecond
	// loadWait is the long poll for progress that may bring no item, which a node does not report early.
	loadWait = 100 * time.Millisecond
	// maxLoadDelay bounds how long a page with changes waits for the bucket. A node may drop what it has loaded
	// before a consumer's next page, which would then get only recent writes again.
	maxLoadDelay = 2 * time.Second
	// operationBytes is the memory of an Operation, whose encoding can take as few as 5 bytes.
	operationBytes = 128
	// maxScanDelay bounds how long past its wait an empty page goes on passing the writes that its filter omits.
	maxScanDelay = time.Second
)

var errSilentNode = errors.New("the node has not answered in time")

// gathering collects one page of changes from the owners of a cursor's shards.
//
// It first asks each owner for an equal share of the page, and then those that have more for the rest.
// While the page is empty, owners with nothing hold a long poll. Only the goroutine of gatherChanges
// moves the cursor, so a reply that comes too late for the page is simply dropped.
type gathering struct {
	client *Client
	cursor *change.Cursor
	// origin is the cursor's at the start. The first reply ends the cursor's opening, but the shards that
	// are asked after it, as when the routes change, must still start at their commit point.
	origin change.Origin
	// replacement is the Client's at the start.
	replacement *Error
	// waitEnd is when an empty page is due. firstChangeTime is zero while it is empty.
	waitEnd, firstChangeTime time.Time

	changes                        []Change
	earlierPositions               []change.Position
	remainingCount, remainingBytes int
	sources                        []*changeSource
	hasReply                       bool
	// extendPage, unless nil, is called once when remainingBytes is used up, and returns further bytes.
	extendPage func() int
	// hasPassedWrites is set once a filter has moved the cursor toward further writes.
	hasPassedWrites bool
	// failure is the last one of any source, except that damaged data is never replaced.
	failure *Error
}

// changeSource is the owner of some shards.
type changeSource struct {
	// node is nil for the shards that have no owner.
	node   *link
	shards []record.ShardID
	// state sums up the last reply: Failed if there was none, and else the state of its readiest shard.
	state             change.State
	stalledShardCount int
	isFetching        bool
	// replyTimeUs is the cluster's time in the last reply, or 0 if much earlier writes may still be unflushed.
	replyTimeUs int64
}

type fetchResult struct {
	source *changeSource
	reply  *change.Reply
	err    error
}

// pageSize is the bytes at which a page ends, unless extend is not nil and then returns more of them.
type pageSize struct {
	maxBytes int
	extend   func() (addedBytes int)
}

var fullPageSize = pageSize{maxBytes: record.MaxPageBytes}

// openCursor gives the shards of an opening cursor their position, as far as their owners answer.
func (c *Client) openCursor(ctx context.Context, cursor *change.Cursor) (ChangePage, error) {
	return c.gatherChanges(ctx, cursor, 0, fullPageSize, 0)
}

// gatherChanges advances cursor by up to limit changes.
func (c *Client) gatherChanges(
	ctx context.Context, cursor *change.Cursor, limit int, size pageSize, wait time.Duration,
) (ChangePage, error) {
	g := &gathering{
		client: c, cursor: cursor, origin: cursor.Origin, waitEnd: time.Now().Add(wait), remainingCount: limit,
		remainingBytes: size.maxBytes, extendPage: size.extend,
	}
	g.replacement = c.replacement.Load()
	var table *routeTable
	for isFinished := false; !isFinished; {
		if table = c.routes.Load(); !table.hasClusterHash(cursor.ClusterHash) {
			return ChangePage{}, errClusterLeft
		}
		var err error
		isFinished, err = g.gatherFromOwners(ctx, table)
		if err != nil {
			return ChangePage{}, err
		}
	}
	if len(g.changes) == 0 && (!g.hasReply || errors.Is(ctx.Err(), context.Canceled) || g.isCorrupt()) {
		return ChangePage{}, attachCause(
			cmp.Or(g.failure, record.Errorf(record.CodeUnavailable, "no change has arrived")), ctx.Err())
	}
	page := ChangePage{
		Changes: g.changes, earlierPositions: g.earlierPositions, earlierOrigin: cursor.Origin,
		clusterID: table.clusterID, shardCount: len(table.owners),
	}
	caughtUpUs := cursor.IssuedUs
	for _, source := range g.sources {
		page.HasMore = page.HasMore || source.state == change.HasMore || source.state == change.Loading
		page.StalledShardCount += source.stalledShardCount
		caughtUpUs = min(caughtUpUs, source.replyTimeUs)
	}
	if !page.HasMore && page.StalledShardCount == 0 && !g.origin.IsOpening() {
		cursor.RecordCaughtUp(caughtUpUs)
	}
	page.Cursor = cursor.String()
	return page, nil
}

func (g *gathering) isCorrupt() bool {
	return g.failure != nil && g.failure.Code == record.CodeDataCorrupt
}

// gatherFromOwners returns false if table is replaced before the page is due.
func (g *gathering) gatherFromOwners(ctx context.Context, table *routeTable) (isFinished bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.sources = groupByOwner(g.cursor, table)
	results, waitTimer := make(chan fetchResult, len(g.sources)), time.After(time.Until(g.waitEnd))
	// A node falls silent with no event.
	silenceTicks := time.Tick(loadWait)
	for !g.isPageDue() {
		g.startFetches(ctx, results)
		if slices.ContainsFunc(g.sources, func(s *changeSource) bool { return s.node == nil }) {
			// No call waits for these shards, so the dispatcher would stop looking for their owners.
			g.client.revalidateRoutes()
		}
		select {
		case result := <-results:
			if err := g.applyResult(result); err != nil {
				return true, err
			}
		case <-waitTimer:
		case <-silenceTicks:
		case <-table.replaced:
			return false, nil
		case <-ctx.Done():
			return true, nil
		}
	}
	return true, nil
}

func groupByOwner(cursor *change.Cursor, table *routeTable) (sources []*changeSource) {
	byOwner := make(map[*link]*changeSource, len(table.nodes))
	for _, position := range cursor.Positions {
		owner := table.getOwner(uint64(position.Shard))
		source := byOwner[owner]
		if source == nil {
			source = &changeSource{node: owner, state: change.HasMore}
			byOwner[owner], sources = source, append(sources, source)
		}
		source.shards = append(source.shards, position.Shard)
	}
	if unowned := byOwner[nil]; unowned != nil {
		unowned.state, unowned.stalledShardCount = change.Failed, len(unowned.shards)
	}
	return sources
}

// isPageDue lets a page with changes wait for no node that is silent, and only briefly for the bucket. An
// empty page waits for both, so that it means that the consumer has caught up, unless a filter has omitted much.
func (g *gathering) isPageDue() bool {
	now := time.Now()
	if len(g.changes) > 0 {
		return g.remainingCount <= 0 || g.remainingBytes <= 0 ||
			!slices.ContainsFunc(g.sources, func(s *changeSource) bool {
				isAwaited := s.state == change.Loading && now.Sub(g.firstChangeTime) < maxLoadDelay
				return (s.state == change.HasMore || isAwaited) && !s.node.isSilent()
			})
	}
	if g.hasPassedWrites && now.Sub(g.waitEnd) > maxScanDelay {
		return true
	}
	return g.hasReply && !now.Before(g.waitEnd) &&
		!slices.ContainsFunc(g.sources, func(s *changeSource) bool {
			return s.state == change.HasMore || s.state == change.Loading
		})
}

func (g *gathering) startFetches(ctx context.Context, results chan<- fetchResult) {
	readyCount, isLoading := 0, false
	for _, source := range g.sources {
		isLoading = isLoading || source.state == change.Loading
		if source.state == change.HasMore || source.state == change.Loading {
			readyCount++
		}
		// A round ends before the next begins, so that a fast node cannot take the share of a slow one.
		if source.state == change.HasMore && len(g.changes) > 0 && source.isFetching && !source.node.isSilent() {
			return
		}
	}
	remainingWait := time.Until(g.waitEnd)
	if isLoading {
		// An empty page outlasts its wait for as long as the load takes, so the other owners must be polled meanwhile.
		remainingWait = change.MaxWait
	}
	for _, source := range g.sources {
		var wait time.Duration
		switch {
		case source.isFetching || source.node == nil:
			continue
		case source.state == change.Loading:
			wait = loadWait
		case source.state != change.HasMore && (len(g.changes) > 0 || remainingWait <= 0 && g.hasReply):
			continue
		case source.state == change.CaughtUp:
			wait = min(remainingWait, change.MaxWait)
		}
		first := rand.IntN(len(source.shards))
		request := g.cursor.NewRequest(slices.Concat(source.shards[first:], source.shards[:first]))
		request.MaxCount, request.MaxBytes =
			g.remainingCount/max(readyCount, 1)+1, g.remainingBytes/max(readyCount, 1)+1
		request.Origin, request.Wait = g.origin, wait
		isRetry := source.state == change.Failed
		source.isFetching = true
		go func() {
			if isRetry {
				sleep(ctx, fetchRetryDelay)
			}
			reply, err := g.client.fetchChanges(ctx, source.node, request)
			results <- fetchResult{source, reply, err}
		}()
	}
}

// pollNode makes one attempt of a request that node may hold for wait. It fails once the node is silent beyond that.
func (c *Client) pollNode(
	ctx context.Context, node *link, frameType wire.FrameType, payload []byte, wait time.Duration,
) (nodeReply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The dispatcher does not watch a long poll. A reply may take any time for as long as bytes arrive.
	defer time.AfterFunc(wait+dispatch.SilenceTimeout, func() {
		for ctx.Err() == nil && node.isReceiving() {
			sleep(ctx, loadWait)
		}
		cancel(errSilentNode)
	}).Stop()
	k := newPinnedCall(frameType, payload, false)
	k.IsCancelable, k.IsLongPoll = true, wait > 0
	if frameType == wire.FrameChanges {
		k.admitLargeReply = change.GetReplyGate(ctx)
	}
	reply, err := c.fetchReply(ctx, k, node)
	if err != nil && errors.Is(context.Cause(ctx), errSilentNode) {
		err = record.Errorf(record.CodeUnavailable, "%s: %v", node.Endpoint, errSilentNode)
	}
	return reply, err
}

func (c *Client) fetchChanges(ctx context.Context, node *link, request *change.Request) (*change.Reply, error) {
	if request.IsOpening() || request.IsForLowerBounds() {
		// Such a reply has no items, and is large only if it has many shards.
		ctx = change.WithReplyGate(ctx, nil)
	}
	encoded, err := c.pollNode(ctx, node, wire.FrameChanges, change.AppendRequest(nil, request), request.Wait)
	if err != nil {
		return nil, explainRefusedFilter(err)
	}
	reply, err := change.ParseReply(encoded.body)
	if err != nil {
		return nil, newMalformedReplyError(err)
	}
	reply.Timelines = encoded.timelines
	return reply, nil
}

func (l *link) isReceiving() bool {
	l.client.lock()
	defer l.client.unlock()
	return l.IsReceiving()
}

// applyResult returns the errors that no retry can overcome.
func (g *gathering) applyResult(result fetchResult) error {
	source := result.source
	source.isFetching = false
	if result.err != nil {
		source.state, source.stalledShardCount = change.Failed, len(source.shards)
		return g.recordFailure(result.err)
	}
	g.hasReply, source.state, source.stalledShardCount = true, change.CaughtUp, 0
	source.replyTimeUs = 0
	if opened := source.node.connection.Load(); opened != nil &&
		opened.welcome.MinorVersion >= wire.OverdueWritesMinorVersion {
		source.replyTimeUs = result.reply.NowUs
	}
	g.cursor.RecordTime(result.reply.NowUs)
	for index := range result.reply.Sections {
		section := &result.reply.Sections[index]
		if section.State == change.Failed {
			source.stalledShardCount++
			if err := g.recordFailure(section.Failure); err != nil {
				return err
			}
		}
		isComplete, err := g.consumeSection(section, result.reply.Timelines)
		switch {
		case err != nil:
			return newMalformedReplyError(err)
		case section.State == change.HasMore || !isComplete:
			source.state = change.HasMore
		case section.State == change.Loading && source.state == change.CaughtUp:
			source.state = change.Loading
		}
	}
	return nil
}

func (g *gathering) recordFailure(err error) error {
	failure := record.ConvertError(err)
	if errors.Is(err, ErrClosed) || errors.Is(err, ErrNotReserved) ||
		!isTransient(failure) && failure.Code != record.CodeDataCorrupt {
		return err
	}
	if mismatch := g.client.replacement.Load(); mismatch != g.replacement {
		return new(*mismatch)
	}
	if failure.Code == record.CodeNotOwner {
		// A shard's failure is within a reply, so the dispatcher has not replaced this internal code.
		failure = record.Errorf(record.CodeUnavailable, "%s", failure.Message)
	}
	if !g.isCorrupt() {
		g.failure = failure
	}
	g.client.revalidateRoutes()
	return nil
}

// consumeSection takes the items for which the page has capacity, and reports whether those are all.
func (g *gathering) consumeSection(section *change.Section, timelines record.Timelines) (isComplete bool, _ error) {
	position := g.cursor.FindPosition(section.End.Shard)
	if position == nil {
		return false, errors.New("it has a shard that was not requested")
	}
	g.hasPassedWrites = g.hasPassedWrites ||
		!g.cursor.Filter.IsZero() && section.State == change.HasMore && section.End.NextIndex > position.NextIndex
	itemCount := 0
	for ; itemCount < len(section.Items) && g.remainingCount > 0 && g.remainingBytes > 0; itemCount++ {
		g.cursor.Consume(section, itemCount)
		g.earlierPositions = append(g.earlierPositions, *position)
		item := &section.Items[itemCount]
		decoded := decodeChange(section.End.Shard, item, timelines)
		g.changes, g.remainingCount = append(g.changes, decoded), g.remainingCount-1
		g.remainingBytes -= max(len(item.Write), len(decoded.Operations)*operationBytes)
		if g.remainingBytes <= 0 && g.remainingCount > 0 && g.extendPage != nil {
			g.remainingBytes, g.extendPage = g.remainingBytes+g.extendPage(), nil
		}
	}
	if itemCount > 0 && g.firstChangeTime.IsZero() {
		g.firstChangeTime = time.Now()
	}
	g.cursor.Consume(section, itemCount)
	return itemCount == len(section.Items), nil
}

func decodeChange(shard record.ShardID, item *change.Item, timelines record.Timelines) Change {
	decoded := Change{
		Kind: ChangeLoss, Shard: int(shard), Revision: formatRevision(timelines, item.Revision),
		Time: time.UnixMicro(item.TimeUs).UTC(),
	}
	if item.LossEpoch != 0 {
		return decoded
	}
	write := record.ViewWrite(item.Write)
	decoded.Kind, decoded.Account = ChangeAccountDeleted, string(write.Account)
	if write.DeleteAccount {
		return decoded
	}
	decoded.Kind, decoded.Operations = ChangeWrite, make([]Operation, max(write.OperationCount, 0))
	var collection string
	for index, operation := range write.Operations() {
		if collection != string(operation.Collection) {
			collection = string(operation.Collection)
		}
		decoded.Operations[index] = Operation{
			Collection: collection, Key: string(operation.Key), Value: operation.Value,
			Delete: operation.Delete, ExpiresAt: decodeExpiry(operation.ExpiresAtMs),
		}
	}
	// Tables do not keep the order within a write, and a change must not depend on where it was read.
	slices.SortFunc(decoded.Operations, func(a, b Operation) int {
		return cmp.Or(strings.Compare(a.Collection, b.Collection), strings.Compare(a.Key, b.Key))
	})
	return decoded
}
