package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// maxPendingCallCount bounds the retries that pile up during an outage.
	maxPendingCallCount = 8
	// maxLateCopyCount bounds the copies that reach a process long after their call has ended.
	maxLateCopyCount     = 16
	maxShardAccountCount = 4
)

var collectionNames = [][]byte{[]byte(defaultCollection), []byte("c1")}

// workload sends random calls on a few records of a few accounts, so that they conflict.
type workload struct {
	*Cluster
	clients            []*Client
	consumers          []*consumer
	accounts, keyNames [][]byte
	// revisions has the last revision that was acknowledged for each account and each record.
	revisions map[[3]string]record.Position
	// pastWrites are candidates for a late copy.
	pastWrites []*Call
	// markedIDs is indexed by the number of a marker, and markersByETag caches listMarkers.
	markedIDs         []record.RequestID
	markersByETag     map[string][]int
	isWatchingErasure bool
	// finalErasures has the deletions whose erasure was reported at cluster version 5.
	finalErasures []*logEntry
	// sentPuts has the PUTs with values that may not have expired, in a seed that favors erasures.
	sentPuts []sentPut

	meanInterval time.Duration
	// maxRequestAge backdates request IDs, so that some expire while their copies are in flight.
	maxRequestAge time.Duration
	maxValueBytes int
	// computedShare of the writes need resolution. They are sent at any cluster version.
	computedShare float64
	// expiringShare of the records that are written expire.
	expiringShare float64
	isPaused      bool
	pendingCount  int
}

func startWorkload(c *Cluster) *workload {
	w := &workload{
		Cluster: c, clients: []*Client{
			c.NewClient(nil), c.NewClient(drawOne(c.random, c.Nodes...)),
		}, revisions: map[[3]string]record.Position{},
		markersByETag: map[string][]int{}, meanInterval: drawMilliseconds(c.random, 25, 60, 60, 150, 1000),
		maxRequestAge: drawOne(c.random, 0, 0, record.RequestIDLifetime), maxValueBytes: drawOne(c.random, 0, 20, 200),
	}
	w.computedShare = drawOne(c.random, 0, 0.1, 0.4)
	if c.Settings.ClusterVersion >= clusterversion.V5 {
		w.expiringShare = drawOne(c.random, 0, 0, 0.1, 0.5)
	}
	if c.Settings.hasHeavyLoad {
		w.meanInterval, w.maxValueBytes = 25*time.Millisecond, 400
	}
	if c.Settings.favorsRecoveries {
		w.meanInterval = min(w.meanInterval, 60*time.Millisecond)
	}
	for shard := range record.ShardID(c.Settings.ShardCount) {
		for index := range drawOne(c.random, 1, 2, maxShardAccountCount) {
			w.accounts = append(w.accounts, []byte(c.FindAccount(shard, index)))
		}
	}
	// Few keys make calls conflict. Many make a collection longer than its cached head.
	for index := range drawOne(c.random, 3, 3, 3, 40) {
		w.keyNames = append(w.keyNames, fmt.Append(nil, "k", index))
	}
	c.bucket.onSent = w.observePut
	if c.Settings.ClusterVersion >= clusterversion.V5 && c.Settings.Seed%7 == 3 {
		// As the state of a group, this must be in no consumer's changes.
		w.clients[0].Start(c.NewPut(record.ReservedAccountPrefix+"group", "key", "value"), readyTimeout)
	}
	w.startCalls()
	if c.drawChance(0.15) {
		w.startHotReads()
	}
	for range drawOne(c.random, 0, 0, 1, 2) {
		c.After(c.drawSkewedDuration(maxFaultDuration), func() { w.startConsumer(c.drawChance(0.3)) })
	}
	return w
}

// startCalls starts a burst of calls, and schedules the next.
func (w *workload) startCalls() {
	count := drawOne(w.random, 1, 1, 1, 1, 3)
	w.After(w.drawDuration(0, 2*time.Duration(count)*w.meanInterval), w.startCalls)
	for ; count > 0 && !w.isPaused; count-- {
		switch choice := w.random.IntN(20); {
		case choice == 0 && len(w.pastWrites) > 0:
			call := drawOne(w.random, w.pastWrites...)
			w.Send(w.drawOwner(call.shard), call)
		case choice <= 3 || w.pendingCount >= maxPendingCallCount && choice <= 8:
			call := w.drawCall()
			w.Send(w.drawOwner(call.shard), call)
		case w.pendingCount >= maxPendingCallCount:
		case choice == 4 && w.drawChance(0.5):
			w.startPastRead(w.drawPastQuery(record.QueryExport))
		case choice == 5 && w.drawChance(0.4):
			w.startPastRead(w.drawPastQuery(record.QueryDifference))
		case choice == 6 && w.drawChance(0.3):
			w.startWait()
		default:
			w.startCall(w.drawCall(), func() {})
		}
	}
}

// drawOwner returns one of the last owners of shard that may still run, or else any process.
func (w *workload) drawOwner(shard record.ShardID) *Process {
	epochs := w.checker.shards[shard].epochs
	epoch := drawOne(w.random, epochs[max(len(epochs)-3, 1):]...)
	if p := w.byIncarnation[epoch.config.Owner()]; p != nil && !p.isEnded {
		return p
	}
	return drawOne(w.random, w.Nodes...).Process
}

func (w *workload) drawCall() *Call {
	return w.drawAccountCall(drawOne(w.random, w.accounts...), w.maxValueBytes)
}

func (w *workload) drawAccountCall(account []byte, maxValueBytes int) *Call {
	if w.drawChance(0.4) {
		return w.drawQuery(account)
	}
	drawWrite := w.drawWrite
	if w.drawChance(w.computedShare) {
		drawWrite = w.drawComputedWrite
	}
	call := drawWrite(account, maxValueBytes)
	if len(w.pastWrites) < maxLateCopyCount {
		w.pastWrites = append(w.pastWrites, call)
	} else {
		w.pastWrites[w.random.IntN(maxLateCopyCount)] = call
	}
	return call
}

func (w *workload) startCall(call *Call, onDone func()) {
	w.pendingCount++
	call.onDone = func() {
		w.pendingCount--
		if call.IsOK() && call.write.Account != nil {
			w.recordAcknowledgement(call)
		}
		onDone()
	}
	drawOne(w.random, w.clients...).Start(call, drawOne(w.random, 0, time.Second, 5*time.Second))
}

func (w *workload) recordAcknowledgement(call *Call) {
	account := string(call.write.Account)
	w.revisions[[3]string{account}] = call.GetRevision()
	for _, operation := range call.write.Operations() {
		w.revisions[[3]string{account, string(operation.Collection), string(operation.Key)}] = call.GetRevision()
	}
	if call.write.DeleteAccount && !w.isWatchingErasure {
		w.isWatchingErasure = true
		w.watchErasure(w.checker.shards[call.shard].entries[call.GetRevision()])
	}
}

func (w *workload) drawQuery(account []byte) *Call {
	kind := drawOne(w.random, record.QueryRecord, record.QueryRecord, record.QueryRecords,
		record.QueryAccount, record.QueryCollections, record.QueryExport, record.QueryAtomic)
	if kind == record.QueryAtomic {
		return w.drawAtomicRead(account)
	}
	return w.NewQuery(w.drawRead(account, kind))
}

func (w *workload) drawRead(account []byte, kind record.QueryKind) record.Query {
	query := record.Query{Kind: kind, Account: account, Limit: record.MaxPageLimit}
	switch query.Kind {
	case record.QueryRecord:
		query.Collection, query.Key = drawOne(w.random, collectionNames...), drawOne(w.random, w.keyNames...)
	case record.QueryRecords:
		query.Collection, query.Key = drawOne(w.random, collectionNames...),
			drawOne(w.random, nil, nil, drawOne(w.random, w.keyNames...))
		query.Limit, query.Reverse = 1+w.random.IntN(min(len(w.keyNames), 12)), w.drawChance(0.5)
		start, end := drawOne(w.random, w.keyNames...), drawOne(w.random, w.keyNames...)
		if w.drawChance(0.4) && string(start) < string(end) {
			query.Start, query.End = drawOne(w.random, nil, start), drawOne(w.random, nil, end)
		}
	default:
	}
	return query
}

func (w *workload) drawWrite(account []byte, maxValueBytes int) *Call {
	header := record.WriteHeader{
		ID: w.newRequestID(w.maxRequestAge - w.drawSkewedDuration(w.maxRequestAge)), Account: account,
	}
	if w.drawChance(0.1) {
		header.IfAccountRevision, header.HasIfAccountRevision = w.revisions[[3]string{string(account)}]
		header.IfAccountTimeline = w.drawTimeline(header.IfAccountRevision)
	}
	header.DeleteAccount = w.drawChance(0.03)
	if header.DeleteAccount && w.GetMap().ClusterVersion >= clusterversion.V5 && w.drawChance(0.3) {
		// A backfill's marker must change nothing else.
		return w.NewWrite(header, record.Operation{
			Collection: []byte(record.BackfillMarkerCollection), Key: []byte(record.FormatDeletionMarkerKey(1)),
			Delete: true,
		})
	} else if header.DeleteAccount {
		return w.NewWrite(header)
	}
	var operations []record.Operation
	marker := w.newMarker(header.ID)
	for range drawOne(w.random, 1, 1, 2, 4) {
		operation := w.drawOperation(account, marker, maxValueBytes)
		if !slices.ContainsFunc(operations, func(other record.Operation) bool {
			return slices.Equal(other.Collection, operation.Collection) && slices.Equal(other.Key, operation.Key)
		}) {
			w.maybeDrawExpiry(&operation, true)
			operations = append(operations, operation)
		}
	}
	return w.NewWrite(header, operations...)
}

func (w *workload) drawOperation(account []byte, marker string, maxValueBytes int) record.Operation {
	operation := record.Operation{
		Collection: drawOne(w.random, collectionNames...), Key: drawOne(w.random, w.keyNames...),
		Delete: w.drawChance(0.2),
	}
	if !operation.Delete {
		operation.Value = fmt.Appendf(nil, "%*x%s", w.random.IntN(maxValueBytes+1), w.random.IntN(1<<12), marker)
	}
	switch w.random.IntN(12) {
	case 0:
		operation.IfAbsent = true
	case 1:
		operation.IfRevision, operation.HasIfRevision = w.revisions[[3]string{
			string(account), string(operation.Collection), string(operation.Key),
		}]
		operation.IfTimeline = w.drawTimeline(operation.IfRevision)
	}
	return operation
}

// drawTimeline returns the timeline of a condition on position: its own, another history's, or none.
func (w *workload) drawTimeline(position record.Position) record.TimelineID {
	if position.IsZero() || w.Settings.ClusterVersion < clusterversion.V5 {
		return 0
	}
	own := w.GetMap().Timelines.FindID(position.Epoch)
	return drawOne(w.random, 0, own, own, own+1)
}

func (w *workload) newExports() (calls []*Call) {
	accounts := slices.Clone(w.accounts)
	for _, shard := range w.listShards() {
		accounts = append(accounts, []byte(w.FindAccount(shard, maxShardAccountCount)))
	}
	for _, account := range accounts {
		calls = append(calls, w.NewQuery(record.Query{
			Kind: record.QueryExport, Account: account, Limit: record.MaxPageLimit,
		}))
	}
	return calls
}

// audit reads every account and demands P5 meanwhile. The checker compares each reply with the
// committed log. A read may outlast the failover, since one account can span dozens of tiny tables.
func (w *workload) audit() {
	if len(w.consumers) > 0 {
		w.startConsumer(false)
		defer w.auditChanges()
	}
	calls := w.newExports()
	for _, call := range calls {
		w.client.Start(call, readyTimeout)
	}
	w.RequireWritable()
	for _, call := range calls {
		w.RunUntil(readyTimeout, func() bool { return call.IsDone })
		if !call.IsOK() && (call.Failure == nil || call.Failure.Code != record.CodeNotFound) {
			w.failf("P5", "the audit's %v failed: %v", call, call.Failure)
		}
	}
}
