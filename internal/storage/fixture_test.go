package storage_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	tickInterval = 50 * time.Millisecond
	// startTimeMs is the wall clock at simulated time 0.
	startTimeMs = 1_800_000_000_000
)

// fixture plays the replication core for shard 0: it keeps the log and moves the ownership.
type fixture struct {
	// settlingTime is that of the nodes that start from now on.
	settlingTime time.Duration
	*scheduler
	tb     testing.TB
	config storage.Config
	bucket *testBucket
	// newCache, if set, gives each new node its cache.
	newCache func() *cache.Cache
	// requestLifetime is the distance from the wall clock to the horizon.
	requestLifetime time.Duration
	// expectedInvalidCount is the number of invalid manifests that the test provokes.
	expectedInvalidCount int64
	clusterVersion       clusterversion.Version

	nodes []*node
	owner *node
	shard *storage.Shard
	epoch record.Epoch
	log   []record.Entry
	// checkpoints are those that owners have reported, from the zero Checkpoint on.
	checkpoints []record.Checkpoint
}

type node struct {
	*process
	engine *storage.Engine
}

func newFixture(tb testing.TB, seed uint64, config storage.Config) *fixture {
	config.ClusterID = "test"
	f := &fixture{
		scheduler: &scheduler{random: rand.New(rand.NewPCG(seed, 0))}, tb: tb, config: config,
		bucket:          &testBucket{objects: memstore.New(), maxLatency: 50 * time.Millisecond},
		requestLifetime: record.RequestIDLifetime,
		checkpoints:     []record.Checkpoint{{}}, clusterVersion: clusterversion.Newest,
	}
	tb.Cleanup(f.stop)
	f.open(f.startNode(), record.Checkpoint{})
	return f
}

// setClusterVersion applies to all nodes, also later ones.
func (f *fixture) setClusterVersion(version clusterversion.Version) {
	f.clusterVersion = version
	for _, n := range f.nodes {
		n.engine.SetClusterVersion(version)
	}
}

// stop ends all coroutines, and fails the test if validation has hidden a bug.
func (f *fixture) stop() {
	for _, n := range f.nodes {
		n.isDead = true
		if count := n.engine.GetStats().InvalidManifestCount; count != f.expectedInvalidCount {
			f.tb.Errorf("InvalidManifestCount is %d, expected %d; the failures are %v",
				count, f.expectedInvalidCount, n.engine.ListFailures())
		}
	}
	f.advance(time.Hour)
	for _, c := range f.idle {
		c.stop()
	}
}

func (f *fixture) getWallTimeMs() int64 { return startTimeMs + f.now.Milliseconds() }

func (f *fixture) startNode() *node {
	n := &node{process: &process{scheduler: f.scheduler}}
	if f.newCache != nil {
		f.config.Cache = f.newCache()
	}
	getExpiry := func(context.Context) (int64, error) { return 0, nil }
	n.engine = storage.NewEngine(f.config, n.process,
		bucket.Client{Store: store{f.bucket, n.process}, Runtime: n.process, GetExpiry: getExpiry})
	n.engine.SettlingTime = f.settlingTime
	n.engine.SetClusterVersion(f.clusterVersion)
	var tick func()
	tick = func() {
		if !n.isDead {
			n.engine.Tick(f.getWallTimeMs() - f.requestLifetime.Milliseconds())
			n.runWhenResumed(tickInterval, tick)
		}
	}
	tick()
	f.nodes = append(f.nodes, n)
	return n
}

// open gives the shard to n in a new epoch, and leaves the previous owner as it is.
func (f *fixture) open(n *node, base record.Checkpoint) {
	f.epoch++
	reported := base.Position
	f.owner, f.shard = n, n.engine.Open(0, f.epoch, base, func(checkpoint record.Checkpoint) {
		index := checkpoint.Position.Index
		if !checkpoint.Position.IsAfter(reported) || index > uint64(len(f.log)) ||
			f.log[index-1].Position() != checkpoint.Position {
			f.tb.Fatalf("onCheckpoint reported %v after %v, with %d entries in the log",
				checkpoint, reported, len(f.log))
		}
		reported, f.checkpoints = checkpoint.Position, append(f.checkpoints, checkpoint)
	})
	for _, entry := range f.log[base.Position.Index:] {
		f.shard.Apply(entry)
	}
	if f.epoch > 1 {
		f.appendEntry(record.EntryStart, nil)
	}
}

// takeOver kills the owner and opens the shard on a new node, from the last checkpoint.
func (f *fixture) takeOver() {
	f.owner.isDead = true
	f.open(f.startNode(), f.checkpoints[len(f.checkpoints)-1])
}

func (f *fixture) appendEntry(kind record.EntryKind, body []byte) record.Position {
	entry := record.NewEntry(record.Position{Epoch: f.epoch, Index: uint64(len(f.log)) + 1}, kind, body)
	if kind != record.EntryWrite {
		f.shard.Apply(entry)
	} else {
		position := entry.Position()
		entry = f.shard.AppendWrite(position, new(entry.Write()))
		expected := record.NewWriteEntry(nil, position, entry.TimeUs(), body)
		if !bytes.Equal(entry, expected) || entry.TimeUs() == 0 {
			f.tb.Fatalf("AppendWrite returned %x, expected %x with a commit time", entry, expected)
		}
	}
	f.log = append(f.log, entry)
	return entry.Position()
}

func (f *fixture) markDurable() {
	if len(f.log) > 0 {
		f.shard.SetDurable(f.log[len(f.log)-1].Position())
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.tb.Helper()
	for deadline := f.now + time.Hour; !condition(); f.advance(time.Millisecond) {
		if f.now > deadline {
			f.tb.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// checkpoint puts the whole log into tables.
func (f *fixture) checkpoint() {
	f.tb.Helper()
	f.markDurable()
	f.shard.RequestCheckpoint(uint64(len(f.log)))
	f.waitUntil("the log is checkpointed", func() bool {
		return f.checkpoints[len(f.checkpoints)-1].Position.Index == uint64(len(f.log))
	})
}

func newRequestID(timeMs int64, random *rand.Rand) (id record.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16|0x7000|random.Uint64()>>52)
	binary.BigEndian.PutUint64(id[8:], 1<<63|random.Uint64()>>2)
	return id
}

func encodeWrite(tb testing.TB, header record.WriteHeader, operations ...record.Operation) *record.Write {
	tb.Helper()
	header.OperationCount = len(operations)
	for index := range operations {
		header.HasComputedOperations = header.HasComputedOperations || operations[index].NeedsResolution()
	}
	encoded := record.AppendWriteHeader(nil, &header)
	for index := range operations {
		encoded = record.AppendOperation(encoded, &operations[index])
	}
	write, err := record.ParseWrite(encoded)
	if err != nil {
		tb.Fatal(err)
	}
	return &write
}

// newWrite returns a write with a current request ID. Without operations it deletes the account.
func (f *fixture) newWrite(account string, operations ...record.Operation) *record.Write {
	header := record.WriteHeader{
		ID: newRequestID(f.getWallTimeMs(), f.random), Account: []byte(account), DeleteAccount: len(operations) == 0,
	}
	return encodeWrite(f.tb, header, operations...)
}

func (f *fixture) write(account string, operations ...record.Operation) record.Position {
	return f.appendEntry(record.EntryWrite, f.newWrite(account, operations...).Encoded)
}

func newPut(key string, value []byte) record.Operation {
	return record.Operation{Collection: []byte("posts"), Key: []byte(key), Value: value}
}

func newGet(account, key string) record.Query {
	return record.Query{
		Kind: record.QueryRecord, Account: []byte(account), Collection: []byte("posts"), Key: []byte(key),
	}
}

func generateBytes(random *rand.Rand, size int) []byte {
	value := make([]byte, 0, size+8)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

// startRead calls done at once or when the pending read ends.
func startRead(tb testing.TB, shard *storage.Shard, query record.Query, done func(record.Page, *record.Error)) {
	parse := func(encoded []byte, failure *record.Error) {
		page, err := record.ParsePage(encoded, nil)
		if failure == nil && err != nil {
			tb.Fatalf("the page of %+v is malformed", query)
		}
		done(page, failure)
	}
	if encoded, failure, pending := shard.Read(&query, nil); pending != nil {
		pending.Start(parse)
	} else {
		parse(encoded, failure)
	}
}

func (f *fixture) read(query record.Query) (page record.Page, failure *record.Error) {
	f.tb.Helper()
	isDone := false
	startRead(f.tb, f.shard, query, func(p record.Page, e *record.Error) { page, failure, isDone = p, e, true })
	f.waitUntil("the read ends", func() bool { return isDone })
	return page, failure
}

// startEvaluation calls done with the first verdict that is not pending. One Prefetch must suffice.
func startEvaluation(tb testing.TB, shard *storage.Shard, write *record.Write, done func(evaluation.Verdict)) {
	if verdict := shard.Evaluate(write, nil, record.Revision{}); verdict.Kind != evaluation.VerdictPending {
		done(verdict)
		return
	}
	shard.Prefetch(write, record.Revision{}, func(lookup *evaluation.Lookup, failure *record.Error) {
		verdict := evaluation.Verdict{Kind: evaluation.VerdictRefused, Failure: failure}
		if failure == nil {
			verdict = shard.Evaluate(write, lookup, record.Revision{})
		}
		if verdict.Kind == evaluation.VerdictPending {
			tb.Fatal("the verdict is still pending after Prefetch")
		}
		done(verdict)
	})
}

func (f *fixture) evaluate(write *record.Write) (verdict evaluation.Verdict) {
	f.tb.Helper()
	isDone := false
	startEvaluation(f.tb, f.shard, write, func(v evaluation.Verdict) { verdict, isDone = v, true })
	f.waitUntil("the evaluation ends", func() bool { return isDone })
	return verdict
}

// getAuditClient reads the bucket without latency or faults.
func (f *fixture) getAuditClient() bucket.Client {
	return bucket.Client{Store: f.bucket.objects, Runtime: task.Goroutines{}, MaxAttempts: 1}
}

func (f *fixture) verify() integrity.Report {
	f.tb.Helper()
	verifier := integrity.Verifier{Client: f.getAuditClient(), Map: &clustermap.Map{ClusterID: f.config.ClusterID}}
	verifier.ReadConstraints = func(context.Context) ([]integrity.Constraint, error) {
		floor := record.Floor{Position: f.checkpoints[len(f.checkpoints)-1].Position}
		return []integrity.Constraint{
			{Epoch: f.epoch, Floor: floor, LogEnd: record.Fragment{Entries: f.log}.End()},
		}, nil
	}
	report, err := verifier.Run(f.tb.Context())
	if err != nil {
		f.tb.Fatal(err)
	}
	return report
}

// listTables returns the keys of all tables in the bucket.
func (f *fixture) listTables() (keys []string) {
	objects, _ := f.bucket.objects.List(f.tb.Context(), "")
	for _, object := range objects {
		if strings.Contains(object.Key, "/tables/") {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

func (f *fixture) getObject(key string) bucket.Object {
	object, _ := f.bucket.objects.Get(f.tb.Context(), key, bucket.Range{})
	return object
}

func expectCode(tb testing.TB, failure *record.Error, expected record.Code) {
	tb.Helper()
	if failure == nil && expected != record.CodeOK || failure != nil && failure.Code != expected {
		tb.Fatalf("the failure is %v, expected %v", failure, expected)
	}
}
