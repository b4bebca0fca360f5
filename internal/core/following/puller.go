package following

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxRequestCount is divided among the source's nodes, each of which gets at least one. A request in flight
	// carries up to pull.MaxReplyBytes in a round trip. Many small replies delay the source's clients less than few.
	maxRequestCount = 96
	maxCopyCount    = 8
	// A source flushes about once a second. A shard that has caught up asks again after busyInterval, or after
	// idleInterval if the reply had no entry for any shard. One that has failed or waits asks after retryInterval.
	busyInterval  = 200 * time.Millisecond
	idleInterval  = 500 * time.Millisecond
	retryInterval = 100 * time.Millisecond
	// A request may take 1/budgetDivisor of the memory that is free for writes.
	budgetDivisor = 4
)

// Link reaches the source's nodes. Its methods are task code, and fail once the source has been silent for seconds.
type Link interface {
	// FetchRoutes asks the source for its routes.
	FetchRoutes(ctx context.Context) (*wire.Routes, error)
	// Pull sends request to pull.AllEndpoints or the node at an address from the routes, and returns the reply's body.
	Pull(ctx context.Context, address string, request *pull.Request) ([]byte, error)
	// CheckStop asks the source whether it could stop.
	CheckStop(ctx context.Context) (status.StopCheck, error)
}

// Shard is one ownership of a standby's shard. It is comparable.
type Shard interface {
	GetID() record.ShardID
	// GetSource returns the position at the end of the log, if the shard could append entries now.
	GetSource() (_ record.SourcePosition, isReady bool)
	// AppendFromSource appends as many of the first entries as there is capacity for.
	AppendFromSource(entries []record.Entry) (count int)
	IsComplete() bool
	// GetHistoryStartUs returns the commit time after which a complete shard has every write.
	GetHistoryStartUs() int64
	// GetLastTimeUs returns the last commit time, or 0.
	GetLastTimeUs() int64
	// GetLogEnd also says whether all of the log is committed and in the bucket.
	GetLogEnd() (_ record.Position, isFlushed bool)
	RequestFlush()
}

// PullerConfig configures a Puller.
type PullerConfig struct {
	Link Link
	// Endpoints are those of Link.
	Endpoints []string
	Executor  task.Executor
	GetMap    func() *clustermap.Map
	// AppendShards appends the shards that this node serves.
	AppendShards func([]Shard) []Shard
	// GetBudgetBytes returns how much the node's shards may append.
	GetBudgetBytes   func() int64
	GetClusterTimeMs func() int64
	// StoresGroupCursor, unless nil, reports whether write gives a consumer group a cursor of the cluster clusterID.
	StoresGroupCursor func(write *record.Write, clusterID string) bool
}

// follower is what the Puller knows of one Shard.
type follower struct {
	Shard
	isPulling bool
	dueAt     time.Duration
	// With isSynced, the shard has every write that the source had acknowledged at syncedAt, and every one that the
	// source had flushed at caughtUpAt. Without, no pull has ended, and both are its takeover.
	syncedAt, caughtUpAt time.Duration
	isSynced             bool
	// failure is that of the last pull.
	failure *record.Error
	// isCopying is set from a pull of the initial copy until the Puller has noted the copy's end.
	isCopying bool
	handoverState
}

// Puller keeps the shards of a standby's node up to date.
type Puller struct {
	// ReceivedBytes counts the bytes of all replies.
	ReceivedBytes uint64

	config    PullerConfig
	followers []*follower
	shards    []Shard
	// loadedAt is when the source last gave entries to a shard whose history it had been loading.
	loadedAt time.Duration
	// historyGap covers those of all replies.
	historyGap settings.HistoryGap
	// historyStartUs is the latest of the initial copies that have ended here. hasEarlierGroup says that the source
	// had a consumer group before the standby.
	historyStartUs  int64
	hasEarlierGroup bool

	// routes is nil until the source has answered. routeFailure is that of the last attempt.
	routes                        *wire.Routes
	routeFailure                  *record.Error
	needsRoutes, isFetchingRoutes bool
	routesDueAt                   time.Duration

	// requestCounts has the requests in flight to each address, without the copyCount copies.
	requestCounts map[string]int
	copyCount     int
	// reservedBytes of the capacity for writes belong to those requests.
	reservedBytes int64
	// readyCount shards were ready for the promotion at the last Tick.
	readyCount int
	// handoverAt is the last Tick without a handover.
	handoverAt  time.Duration
	stopTargets map[string]*stopTarget
}

// NewPuller returns a Puller, which does nothing unless the map is a standby's.
func NewPuller(config PullerConfig) *Puller {
	return &Puller{
		config: config, needsRoutes: true, requestCounts: map[string]int{}, stopTargets: map[string]*stopTarget{},
		handoverAt: config.Executor.Now(),
	}
}

// Tick adopts the node's current shards, and sends the requests that are due. It reports whether the controller should
// get a report from the node at once.
func (p *Puller) Tick() (needsReport bool) {
	if !p.config.GetMap().IsStandby() {
		p.followers, p.shards = nil, nil
		return false
	}
	p.updateFollowers()
	needsReport = p.advanceHandover()
	p.maybeFetchRoutes()
	p.sendRequests()
	return needsReport
}

func (p *Puller) updateFollowers() {
	p.shards = p.config.AppendShards(p.shards[:0])
	if slices.EqualFunc(p.shards, p.followers, func(shard Shard, f *follower) bool { return shard == f.Shard }) {
		return
	}
	known := map[Shard]*follower{}
	for _, f := range p.followers {
		known[f.Shard] = f
	}
	p.followers = nil
	now := p.config.Executor.Now()
	for _, shard := range p.shards {
		p.followers = append(p.followers, cmp.Or(known[shard], &follower{Shard: shard, syncedAt: now, caughtUpAt: now}))
	}
}

func (p *Puller) maybeFetchRoutes() {
	if !p.needsRoutes || p.isFetchingRoutes || p.config.Executor.Now() < p.routesDueAt {
		return
	}
	p.needsRoutes, p.isFetchingRoutes = false, true
	p.config.Executor.Spawn(func(ctx context.Context) func() {
		routes, err := p.config.Link.FetchRoutes(ctx)
		return func() {
			p.isFetchingRoutes, p.routesDueAt = false, p.config.Executor.Now()+retryInterval
			if p.routeFailure = nil; err != nil {
				p.needsRoutes, p.routeFailure = true, record.ConvertError(err)
			} else {
				p.routes = routes
			}
		}
	})
}

// findOwner returns an index into the routes' nodes, or wire.NoNode.
func (p *Puller) findOwner(id record.ShardID) int {
	if p.routes == nil {
		return wire.NoNode
	}
	return p.routes.Owners[record.SelectShard(uint64(id), len(p.routes.Owners))]
}

var errNoOwner = record.Errorf(record.CodeUnavailable, "the source's shard has no owner")

// cursorGroup is the shards that could be pulled from one node now, of shardCount that follow it.
type cursorGroup struct {
	due        []*follower
	shardCount int
}

// sendRequests serves the shards that are furthest behind first.
func (p *Puller) sendRequests() {
	if p.routes == nil && p.routeFailure == nil {
		return
	}
	now, groups := p.config.Executor.Now(), map[int]*cursorGroup{}
	var nodes []int
	for _, f := range p.followers {
		node := p.findOwner(f.GetID())
		if groups[node] == nil {
			groups[node], nodes = new(cursorGroup), append(nodes, node)
		}
		groups[node].shardCount++
		if f.isPulling || f.isSealed || now < f.dueAt {
			continue
		}
		switch position, isReady := f.GetSource(); {
		case node == wire.NoNode:
			p.recordFailure(f, cmp.Or(p.routeFailure, errNoOwner), now)
		case !isReady:
		case position.Phase != record.SourceCopying:
			groups[node].due = append(groups[node].due, f)
		case p.copyCount < maxCopyCount:
			p.sendRequest(p.routes.Nodes[node].Address, []*follower{f})
		}
	}
	limit := max(maxRequestCount/max(len(nodes), 1), 1)
	nodes = slices.DeleteFunc(nodes, func(node int) bool { return len(groups[node].due) == 0 })
	for _, node := range nodes {
		slices.SortStableFunc(groups[node].due, compareSyncTimes)
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return compareSyncTimes(groups[a].due[0], groups[b].due[0]) })
	for _, node := range nodes {
		group, address := groups[node], p.routes.Nodes[node].Address
		for chunk := range slices.Chunk(group.due, min((group.shardCount+limit-1)/limit, pull.MaxCursorCount)) {
			if p.requestCounts[address] < limit {
				p.sendRequest(address, chunk)
			}
		}
	}
}

func compareSyncTimes(a, b *follower) int { return cmp.Compare(a.syncedAt, b.syncedAt) }

func (p *Puller) countRequest(address string, request *pull.Request, count int) {
	p.reservedBytes += int64(count * request.MaxBytes)
	if request.IsCopy() {
		p.copyCount += count
	} else if p.requestCounts[address] += count; p.requestCounts[address] == 0 {
		delete(p.requestCounts, address)
	}
}

// sendRequest does nothing while the node has no capacity for a reply.
func (p *Puller) sendRequest(address string, followers []*follower) {
	m, budgetBytes := p.config.GetMap(), p.config.GetBudgetBytes()-p.reservedBytes
	if budgetBytes <= p.reservedBytes/budgetDivisor {
		return
	}
	request := &pull.Request{
		SourceID: m.Source.ClusterID, StandbyID: m.ClusterID, ShardCount: len(m.Shards),
		Handover: m.Source.Handover, MaxBytes: int(min(budgetBytes/budgetDivisor+1, pull.MaxReplyBytes)),
	}
	for _, f := range followers {
		position, _ := f.GetSource()
		request.Cursors, f.isPulling = append(request.Cursors, pull.Cursor{Shard: f.GetID(), Position: position}), true
	}
	p.countRequest(address, request, 1)
	sentAt := p.config.Executor.Now()
	p.config.Executor.Spawn(func(ctx context.Context) func() {
		var reply *pull.Reply
		encoded, err := p.config.Link.Pull(ctx, address, request)
		if err == nil {
			reply, err = pull.ParseReply(encoded, len(request.Cursors))
		}
		return func() {
			p.countRequest(address, request, -1)
			p.ReceivedBytes += uint64(len(encoded))
			p.finishRequest(followers, request, reply, err, sentAt)
		}
	})
}

func (p *Puller) finishRequest(
	followers []*follower, request *pull.Request, reply *pull.Reply, err error, sentAt time.Duration,
) {
	if !p.config.GetMap().IsStandby() {
		return
	}
	interval, hasEntries := idleInterval, func(section pull.Section) bool { return len(section.Entries) > 0 }
	if p.config.GetMap().Source.Handover != record.HandoverNone {
		interval = retryInterval
	} else if err == nil && slices.ContainsFunc(reply.Sections, hasEntries) {
		interval = busyInterval
	}
	if err == nil {
		p.historyGap = p.historyGap.Extend(reply.HistoryGap)
	}
	for index, f := range followers {
		f.isPulling = false
		if err != nil {
			p.recordFailure(f, record.ConvertError(err), sentAt)
		} else {
			p.applySection(f, request.Cursors[index].Position, &reply.Sections[index], sentAt, interval)
		}
	}
	p.sendRequests()
}

// applySection appends the entries only directly after the position that they were requested for.
func (p *Puller) applySection(
	f *follower, requested record.SourcePosition, section *pull.Section, sentAt, interval time.Duration,
) {
	if section.State == change.Failed {
		p.recordFailure(f, section.Failure, sentAt)
		return
	}
	now := p.config.Executor.Now()
	f.failure, f.dueAt = nil, now+retryInterval
	p.maybeEstimateSyncTime(f)
	p.recordAnswer(f, section, sentAt, now)
	if position, isReady := f.GetSource(); !isReady || position != requested || f.isSealed {
		return
	}
	f.isCopying = f.isCopying || !f.IsComplete()
	p.noteEarlierGroup(section.Entries)
	if f.AppendFromSource(section.Entries) < len(section.Entries) {
		return
	}
	f.recordSection(section)
	// The reply was built after sentAt, so no clocks are compared.
	if section.HasAge {
		f.syncedAt = max(f.syncedAt, sentAt-section.Age)
	}
	switch section.State {
	case change.HasMore:
		f.dueAt = now
	case change.CaughtUp:
		f.dueAt, f.caughtUpAt = now+interval, sentAt
	default:
	}
}

func (p *Puller) recordFailure(f *follower, failure *record.Error, sentAt time.Duration) {
	now := p.config.Executor.Now()
	f.dueAt = now + retryInterval
	p.maybeEstimateSyncTime(f)
	if !isFromRunningSource(failure) {
		f.recordStall(sentAt, now)
	}
	if failure.Cause == record.CauseNode {
		return
	}
	f.failure, p.needsRoutes = failure, true
	if isPermanent(failure) {
		f.dueAt = now + idleInterval
	}
}

// maybeEstimateSyncTime follows the first pull of an ownership. An earlier owner knew more, but this one has only the
// last commit time, until a reply has an age.
func (p *Puller) maybeEstimateSyncTime(f *follower) {
	if f.isSynced {
		return
	}
	lastTimeMs := cmp.Or(f.GetLastTimeUs()/1000, p.config.GetMap().CreatedMs)
	syncedAt := p.config.Executor.Now() - time.Duration(max(p.config.GetClusterTimeMs()-lastTimeMs, 0))*time.Millisecond
	f.syncedAt, f.caughtUpAt, f.isSynced = syncedAt, syncedAt, true
}

// isPermanent reports whether only an operator can end a failure.
func isPermanent(failure *record.Error) bool {
	return failure.Code != record.CodeUnavailable && failure.Code != record.CodeNotOwner &&
		failure.Code != record.CodeBufferFull
}
