package storage_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds of the model test")

// From firstCollidingSeed on, all collections have one summary hash: the low 16 bits of their XXH64.
const firstCollidingSeed = 1 << 32

// modelRun drives random writes, reads, takeovers and faults, and checks every result against the model.
type modelRun struct {
	*fixture
	// states has the model after each prefix of the log.
	states       []model
	durableIndex int
	// requests are the writes that were submitted, for retries.
	requests     []*record.Write
	accountCount int
	keyCount     int
	collections  []string
	pendingCount int
	// consumer is the position of the reader of changes.
	consumer changelog.Query
	// accountRows caches the directories of tables.
	accountRows map[table.ID][]row.Row
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newModelRun(t *testing.T, seed uint64) *modelRun {
	random := rand.New(rand.NewPCG(seed, 1))
	r := &modelRun{states: []model{{}}, accountCount: pick(random, 1, 4, 40), keyCount: pick(random, 3, 30, 300)}
	r.accountRows, r.collections = map[table.ID][]row.Row{}, []string{"a", "ab", "b"}
	if seed >= firstCollidingSeed {
		r.collections = []string{"a", "ab69383", "b6831"}
	}
	r.fixture = newFixture(t, seed, storage.Config{
		MemtableLimitBytes: pick[int64](random, 8<<10, 64<<10, 1<<20),
		CheckpointAge:      pick(random, 200*time.Millisecond, 2*time.Second), IdleDelay: 2 * time.Second,
		ErasureDelay:    pick(random, 4*time.Second, 40*time.Second),
		CollectionDelay: pick(random, time.Millisecond, time.Second),
		BlockBytes:      pick(random, 1, 200, 4096),
		TableBytes:      pick(random, 700, 3000, 1<<20), SnapshotTimeout: 5 * time.Second,
		MergeRangeBytes:  pick[int64](random, 0, 8000),
		HistoryRetention: pick(random, 0, 5*time.Second, 20*time.Second, 24*time.Hour),
		CompactionPolicy: pick(random, compaction.DefaultPolicy, compaction.Policy{GrowthFactor: 1.3, MaxRunCount: 3}),

		MinListedTableCount: [...]int{2, 16}[seed%2],
	})
	if seed%3 == 2 {
		// Each node has a cache of its own.
		r.bucket.hasInstantGets = true
		r.newCache = func() *cache.Cache {
			return newCache(t, cache.Config{MemoryLimitBytes: pick[int64](random, 16<<10, 1<<20)})
		}
		r.owner.isDead, r.nodes, r.epoch = true, nil, 0
		r.open(r.startNode(), record.Checkpoint{})
	}
	r.requestLifetime = pick(random, time.Second, 5*time.Second, time.Minute)
	r.bucket.failureRatio, r.bucket.checkWrite = pick(random, 0, 0.02, 0.2), r.checkManifestWrite
	return r
}

// checkManifestWrite checks fencing, that a manifest names only tables that exist, and their account rows.
func (r *modelRun) checkManifestWrite(key string, data []byte, expectedETag string) {
	current := r.getObject(key)
	if key != manifest.GetObjectKey(0) || current.ETag != expectedETag {
		return
	}
	previous, _ := r.decodeManifest(current)
	next, err := r.decodeManifest(bucket.Object{Data: data})
	if err != nil || next.Epoch < previous.Epoch || previous.Checkpoint.Position.IsAfter(next.Checkpoint.Position) ||
		next.Checkpoint.Position.Index > uint64(r.durableIndex) {
		r.tb.Fatalf("manifest %+v (%v) replaces %+v at the durable index %d", next, err, previous, r.durableIndex)
	}
	tables := r.listTables()
	for info := range next.AllTables() {
		if !slices.Contains(tables, info.ID.ObjectKey()) {
			r.tb.Fatalf("the new manifest names the absent table %v", info.ID)
		}
	}
	r.checkAccountRows(next)
}

func (r *modelRun) getState() model {
	for len(r.states) <= len(r.log) {
		r.states = append(r.states, r.states[len(r.states)-1].apply(r.log[len(r.states)-1]))
	}
	return r.states[len(r.log)]
}

func (r *modelRun) generateQuery() record.Query {
	return record.Query{
		Kind:  record.QueryKind(r.random.IntN(int(record.QueryExport) + 1)),
		Limit: pick(r.random, 1, 3, 1000), Reverse: r.random.IntN(2) == 0,
		Account:    fmt.Appendf(nil, "account-%d", r.random.IntN(1+r.random.IntN(r.accountCount))),
		Collection: []byte(pick(r.random, r.collections...)), Key: fmt.Appendf(nil, "%d", r.random.IntN(r.keyCount)),
	}
}

func (r *modelRun) generateWrite() *record.Write {
	account := r.generateQuery().Account
	current := r.getState()[string(account)]
	header := record.WriteHeader{
		ID:      newRequestID(r.getWallTimeMs()+pick[int64](r.random, 0, 0, -500, 500), r.random),
		Account: account, DeleteAccount: r.random.IntN(40) == 0,
		HasIfAccountRevision: r.random.IntN(6) == 0,
		IfAccountRevision:    pick(r.random, r.states...)[string(account)].revision,
	}
	if r.random.IntN(2) == 0 {
		header.IfAccountRevision = current.revision
	}
	if len(r.requests) > 0 && r.random.IntN(50) == 0 {
		header.ID = pick(r.random, r.requests...).ID
	}
	operations := map[string]record.Operation{}
	for count := pick(r.random, 1, 1, 1, 4, 50); count > 0 && !header.DeleteAccount; count-- {
		query := r.generateQuery()
		key, value := joinKey(query.Collection, query.Key), generateBytes(r.random, pick(r.random, 0, 8, 8, 100))
		operation := record.Operation{
			Collection: query.Collection, Key: query.Key, Value: bytes.Repeat(value, pick(r.random, 1, 4)),
			Delete: r.random.IntN(4) == 0,
		}
		if found, isPresent := current.records[key]; header.ID[15]%3 == 0 {
			operation.HasIfRevision, operation.IfRevision = isPresent != (r.random.IntN(40) == 0), found.Revision
			operation.IfAbsent = !operation.HasIfRevision
		}
		operations[key] = operation
	}
	var sorted []record.Operation
	if header.DeleteAccount && header.ID[15]%2 == 0 {
		sorted = append(sorted, r.newDeletionMarker(header.ID))
	}
	for _, key := range slices.Sorted(maps.Keys(operations)) {
		sorted = append(sorted, operations[key])
	}
	r.random.Shuffle(len(sorted), func(i, j int) { sorted[i], sorted[j] = sorted[j], sorted[i] })
	return encodeWrite(r.tb, header, sorted...)
}

// expectVerdict evaluates write against the model and the whole log.
func (r *modelRun) expectVerdict(write *record.Write) evaluation.Verdict {
	for _, entry := range r.log {
		first := record.Rejection{OperationIndex: record.NoOperation}
		switch entry.Kind() {
		case record.EntryWrite:
			if stored := entry.Write(); stored.ID == write.ID {
				first.ID, first.AccountHash, first.Digest = stored.ID,
					record.HashAccount(stored.Account), stored.Digest()
			}
		case record.EntryRejection:
			first = entry.Rejection()
		default:
		}
		if first.ID != write.ID || first.AccountHash != record.HashAccount(write.Account) {
			continue
		}
		kind := evaluation.VerdictDuplicate
		if first.Digest != write.Digest() {
			kind = evaluation.VerdictReused
		}
		return evaluation.Verdict{
			Kind: kind, Position: entry.Position(),
			IsRejection: entry.Kind() == record.EntryRejection, OperationIndex: first.OperationIndex,
		}
	}
	return r.getState().checkConditions(write)
}

// trackCall returns a function that ends a call to the current owner, and reports whether its
// result must be right.
func (r *modelRun) trackCall() func(*record.Error) bool {
	shard, owner, isDone := r.shard, r.owner, false
	if owner == r.nodes[0] {
		r.pendingCount++
	}
	return func(failure *record.Error) bool {
		if isDone {
			r.tb.Fatal("a callback ran twice")
		}
		isDone = true
		if owner == r.nodes[0] {
			r.pendingCount--
		}
		if failure != nil && failure.Code == record.CodeDataCorrupt {
			r.tb.Fatal(failure)
		}
		return shard == r.shard && (failure == nil || failure.Code != record.CodeUnavailable)
	}
}

func (r *modelRun) submitWrite(write *record.Write) {
	r.requests = append(r.requests, write)
	finish := r.trackCall()
	startEvaluation(r.tb, r.shard, write, func(verdict evaluation.Verdict) {
		isOld := write.ID.TimeMs() < r.getWallTimeMs()-r.requestLifetime.Milliseconds()
		if !finish(verdict.Failure) ||
			isOld && verdict.Failure != nil && verdict.Failure.Code == record.CodeRequestExpired {
			return
		}
		if verdict.Failure != nil && verdict.Failure.Code == record.CodeInvalidArgument {
			verdict.Failure = nil
		}
		switch expected := r.expectVerdict(write); {
		case !reflect.DeepEqual(verdict, expected):
			r.tb.Fatalf("the verdict is %+v, expected %+v", verdict, expected)
		case verdict.Kind == evaluation.VerdictAccept:
			r.appendEntry(record.EntryWrite, write.Encoded)
		case verdict.Kind == evaluation.VerdictConditionFailed:
			r.appendEntry(record.EntryRejection, record.EncodeRejection(write, verdict.OperationIndex))
		}
	})
}

// submitRead checks the result against the states during the call, or against snapshot if it is
// not nil. It follows an export to its end.
func (r *modelRun) submitRead(query record.Query, snapshot model) {
	finish, firstIndex, shard := r.trackCall(), len(r.log), r.shard
	startRead(r.tb, r.shard, query, func(page record.Page, failure *record.Error) {
		if !finish(failure) || snapshot != nil && failure != nil && failure.Code == record.CodeRequestExpired {
			return
		}
		r.getState()
		candidates, actual := r.states[firstIndex:len(r.log)+1], describeResult(page, failure)
		if snapshot != nil {
			candidates = []model{snapshot}
		}
		index := slices.IndexFunc(candidates, func(state model) bool { return state.answer(query) == actual })
		if index < 0 {
			r.tb.Fatalf("query kind %d of %s/%s/%s returned\n%s\nexpected\n%s",
				query.Kind, query.Account, query.Collection, query.Key, actual, candidates[0].answer(query))
		}
		if state := candidates[index]; query.Kind == record.QueryExport && page.HasMore {
			last := page.Rows[len(page.Rows)-1]
			query.Collection = last.Collection
			query.Key = last.Key
			query.Snapshot = page.Snapshot
			query.Limit += 3
			r.runAfter(pick(r.random, time.Millisecond, time.Second), func() {
				if shard == r.shard && !r.owner.isDead {
					r.submitRead(query, state)
				}
			})
		}
	})
}

// moveShard truncates the log at or after the durable point and starts a new ownership. The old
// owner closes, crashes, pauses or carries on. Node 0 never crashes.
func (r *modelRun) moveShard() {
	previous, previousShard, next := r.owner, r.shard, r.nodes[0]
	switch outcome := r.random.IntN(4); {
	case outcome == 0 && previous != r.nodes[0]:
		previous.isDead = true
	case outcome == 1:
		previous.pausedUntil = r.now + pick(r.random, 300*time.Millisecond, 3*time.Second)
	case outcome == 2:
		previousShard.Close()
	}
	r.runAfter(pick(r.random, 4*time.Second, 8*time.Second), previousShard.Close)
	if r.random.IntN(2) == 0 || next.pausedUntil > r.now {
		next = r.startNode()
	}
	r.getState()
	length := r.durableIndex + r.random.IntN(len(r.log)-r.durableIndex+1)
	r.log, r.states = slices.Clip(r.log[:length]), slices.Clip(r.states[:length+1])
	r.open(next, pick(r.random, r.checkpoints[max(0, len(r.checkpoints)-3):]...))
}

func (r *modelRun) markDurable() {
	r.durableIndex = len(r.log)
	r.fixture.markDurable()
}

func (r *modelRun) takeStep() {
	switch choice := r.random.IntN(100); {
	case choice < 40:
		r.submitWrite(r.generateWrite())
	case choice < 46 && len(r.requests) > 0:
		r.submitWrite(pick(r.random, r.requests[max(0, len(r.requests)-60):]...))
	case choice < 70:
		query := r.generateQuery()
		if query.Kind != record.QueryRecord && r.random.IntN(2) == 0 {
			query.Key = nil
			if query.Kind != record.QueryRecords {
				query.Collection = nil
			}
		}
		r.submitRead(query, nil)
	case choice < 80:
		r.markDurable()
	case choice < 82:
		r.shard.RequestCheckpoint(uint64(len(r.log)))
	case choice < 83:
		r.moveShard()
	case choice < 84:
		r.epoch++
		r.shard.SetEpoch(r.epoch)
		r.appendEntry(record.EntryStart, nil)
	default:
		r.advance(pick(r.random, 5*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond))
	}
}

// checkQuiescence ends the faults and checks that all background work completes.
func (r *modelRun) checkQuiescence() {
	r.bucket.failureRatio = 0
	r.advance(15 * time.Second)
	// Only a takeover collects what a stale owner wrote after the next owner had looked.
	r.markDurable()
	r.shard.Close()
	r.open(r.nodes[0], r.checkpoints[len(r.checkpoints)-1])
	r.markDurable()
	r.advance(r.requestLifetime + 55*time.Second)
	// Hundreds of tiny tables take longer to merge. That must go on at a step a second, and the tables bound the steps.
	for before, start := r.owner.engine.GetStats(), r.owner.engine.GetStats(); ; {
		r.advance(5 * time.Second)
		after := r.owner.engine.GetStats()
		if after.CompactionCount < before.CompactionCount+5 {
			break
		} else if stepCount := int(after.CompactionCount - start.CompactionCount); stepCount > int(start.TableCount) {
			r.tb.Fatalf("the idle engine has made %d more merge steps for %d tables", stepCount, start.TableCount)
		}
		before = after
	}
	requestCount := r.bucket.getRequestCount()
	r.advance(10 * time.Second)
	report, stats := r.verify(), r.owner.engine.GetStats()
	if r.bucket.getRequestCount() != requestCount || r.pendingCount != 0 ||
		report.OrphanCount != 0 || len(report.Problems) != 0 ||
		stats.MemtableBytes != 0 || stats.SnapshotCount != 0 ||
		stats.PendingReadCount != 0 || stats.StoredBytes != report.StoredBytes {
		r.tb.Fatalf("the idle engine made %d requests and has %d pending calls, %+v, %+v",
			r.bucket.getRequestCount()-requestCount, r.pendingCount, stats, report)
	}

	var expected record.Page
	actual, err := readStoredRecords(r.fixture)
	for _, name := range slices.Sorted(maps.Keys(r.getState())) {
		expected.Rows = append(expected.Rows, r.getState()[name].listRows()...)
	}
	if err != nil || describeResult(actual, nil) != describeResult(expected, nil) {
		r.tb.Fatalf("the tables gave %d rows and %v, which differ from the model's %d",
			len(actual.Rows), err, len(expected.Rows))
	}
	m, _ := r.decodeManifest(r.getObject(manifest.GetObjectKey(0)))
	for info := range m.Tables() {
		for _, account := range r.listAccountRows(info) {
			if _, isPresent := r.getState()[string(account.Account)]; !isPresent {
				r.tb.Fatalf("the tables still have the deleted account %s", account.Account)
			}
		}
	}
}

func runModel(t *testing.T, seed uint64) (traceHash uint64) {
	r := newModelRun(t, seed)
	// A quarter of the runs is finalized halfway, and a quarter never.
	finalizationStep := [...]int{0, 350, 0, -1}[seed%4]
	r.setClusterVersion(clusterversion.V2)
	for step := range 700 {
		if step == finalizationStep {
			r.setClusterVersion(clusterversion.V3)
		}
		r.takeStep()
		r.consumeChanges()
		if step%30 == 29 && len(r.log) > 0 {
			r.checkPast()
		}
	}
	r.checkQuiescence()
	r.checkAllChanges()
	for range 10 {
		r.checkPast()
	}
	return r.bucket.traceHash
}

func TestMatchesModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed)
		})
	}
}

func TestCollidingCollectionsMatchModel(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, firstCollidingSeed+seed)
		})
	}
}

func TestIsDeterministic(t *testing.T) {
	for seed := range *seedCount / 10 {
		if first, second := runModel(t, seed), runModel(t, seed); first != second {
			t.Errorf("two runs of seed %d made different bucket requests", seed)
		}
	}
}

// readStoredRecords merges the shard's tables without an engine, and returns all records in key order.
func readStoredRecords(f *fixture) (record.Page, error) {
	m, err := manifest.Load(f.tb.Context(), f.getAuditClient(), 0)
	if err != nil {
		return record.Page{}, err
	}
	var output recordCollector
	source := reader.NewSource(f.tb.Context(), f.getAuditClient(), nil, nil)
	steps, err := compaction.PlanMerge(source, m.Runs, compaction.Rules{IsOldest: true}, 4<<20)
	for index := 0; index < len(steps) && err == nil; index++ {
		err = steps[index].Fetch(source)
		if err == nil {
			_, err = steps[index].Merge(&output)
		}
	}
	return output.Page, err
}

// recordCollector is a compaction.Output that keeps only records.
type recordCollector struct{ record.Page }

func (c *recordCollector) Add(next *row.Row) {
	if !next.IsRequest() && !next.IsAccount() {
		key := next.Clone()
		c.Rows = append(c.Rows, record.Row{
			Collection: key.Collection, Key: key.Name, Value: slices.Clone(next.Value), Revision: next.Revision,
		})
	}
}

func (*recordCollector) AddContinuedAccount(*row.Row) {}
