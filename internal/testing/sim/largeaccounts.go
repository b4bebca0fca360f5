package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// The ordinary workload has a few short records an account, so that its calls conflict. These auxiliary runs have
// accounts that fill compressed blocks, outlast a step of a merge, and are too large to copy for each read.

const (
	largeAccountKeyCount = 400
	// maxRangeCount is the most adjacent keys that one write puts or deletes. It exceeds the values of a block.
	maxRangeCount = 24
)

func configureLargeAccounts(s *Settings, random *rand.Rand) {
	defaults := NewSettings(3)
	s.NodeCount, s.InitialNodeCount, s.ShardCount, s.Limits = 3, 3, 1, defaults.Limits
	s.RackCount, s.FeedCount, s.hasUnequalWeights = 3, 3, false
	s.Limits.WorkerCount, s.TaskDelay = drawOne(random, 0, 1, 1), drawMilliseconds(random, 1, 10)
	s.Storage.MemtableLimitBytes, s.Storage.BlockBytes = defaults.Storage.MemtableLimitBytes, 4096
	s.Storage.TableBytes, s.Storage.MergeRangeBytes = drawOne(random, 4096, 1<<16), drawOne[int64](random, 0, 4096)
	s.Storage.CheckpointAge, s.Storage.BackgroundParallelism = drawMilliseconds(random, 1000, 3000), 2
	s.CacheMemoryBytes, s.CacheDiskBytes = drawOne[int64](random, 8000, 1<<22, 1<<22), 1<<26
}

// largeAccount sends calls for one account. Its values have equal lengths, so their offsets recur in each block.
type largeAccount struct {
	*run
	name []byte
}

func formatLargeAccountKey(index int) []byte { return fmt.Appendf(nil, "%04d", index) }

// newRangeWrite deletes deletedCount of the keys, and puts the later ones.
func (a largeAccount) newRangeWrite(first, count, deletedCount int) *Call {
	operations := make([]record.Operation, count)
	for index := range operations {
		operations[index] = record.Operation{
			Collection: collectionNames[0], Key: formatLargeAccountKey(first + index), Delete: index < deletedCount,
		}
		if index >= deletedCount {
			operations[index].Value = fmt.Appendf(nil, `{"type":"reference","target":"%016x%016x%016x"}`,
				a.random.Uint64(), a.random.Uint64(), a.random.Uint64())
		}
	}
	return a.NewWrite(record.WriteHeader{Account: a.name}, operations...)
}

func (a largeAccount) drawRead() *Call {
	return a.NewQuery(record.Query{
		Kind:    drawOne(a.random, record.QueryRecord, record.QueryRecord, record.QueryRecords, record.QueryAccount),
		Account: a.name, Collection: collectionNames[0],
		Key:   formatLargeAccountKey(a.random.IntN(largeAccountKeyCount)),
		Limit: 1 + a.random.IntN(maxRangeCount), Reverse: a.drawChance(0.5),
	})
}

// readAcrossWrites always has a read on a worker while the first records of a large memtable come and go.
func (a largeAccount) readAcrossWrites() {
	const readCount = 30
	for index := range 3 * readCount {
		a.Send(a.GetOwner(0), a.NewQuery(record.Query{
			Kind: record.QueryRecords, Account: a.name, Collection: collectionNames[0], Limit: 1,
		}))
		if index%readCount == readCount/4 {
			a.Send(a.GetOwner(0), a.newRangeWrite(0, largeAccountKeyCount, a.random.IntN(maxRangeCount)))
		}
		a.RunFor(a.Settings.TaskDelay / 4)
	}
}

// checkpoint returns the revision of write once the tables have it.
func (a largeAccount) checkpoint(write *Call) record.Position {
	revision := a.Execute(write).GetRevision()
	a.RunUntil(readyTimeout, func() bool { return !revision.IsAfter(a.GetCheckpoint(0)) })
	return revision
}

func (a largeAccount) sendCalls(duration time.Duration, writeShare float64) {
	for end := a.now + duration; a.now < end && a.violation == nil; {
		call := a.drawRead()
		if count := 1 + a.random.IntN(maxRangeCount); a.drawChance(writeShare) {
			call = a.newRangeWrite(a.random.IntN(largeAccountKeyCount-count), count, drawOne(a.random, 0, 0, count))
		}
		a.client.Start(call, readyTimeout)
		a.RunFor(a.drawSkewedDuration(200 * time.Millisecond))
	}
}

func (a largeAccount) export() {
	a.Execute(a.NewQuery(record.Query{Kind: record.QueryExport, Account: a.name, Limit: record.MaxPageLimit}))
}

func (r *run) rewriteLargeAccounts() {
	if !r.waitUntilSettled() {
		return
	}
	r.Coverage[PathLargeAccount]++
	account := largeAccount{r, []byte(r.FindAccount(0, 0))}
	account.checkpoint(account.newRangeWrite(0, largeAccountKeyCount, 0))
	// One of these ranges has as many values as a block, so the merge continues the next block at the same offset.
	for count := maxRangeCount / 3; count < maxRangeCount*3/4; count++ {
		r.Execute(account.newRangeWrite((count-maxRangeCount/3)*(maxRangeCount+count/2)+r.random.IntN(8), count, count))
	}
	r.RunFor(r.Settings.Storage.CheckpointAge + r.Settings.Storage.IdleDelay + 3*time.Second)
	account.export()
	account.readAcrossWrites()
	account.sendCalls(2*r.Settings.Storage.CheckpointAge, 0.3)
	account.export()
	// The next owner has the tables on its disk, and nothing of them in memory.
	r.GetOwner(0).Node.Restart()
	r.RequireWritable()
	account.sendCalls(r.Settings.Storage.CheckpointAge, 0)
	account.export()
}

func configureSlowErasure(s *Settings, random *rand.Rand) {
	configureLargeAccounts(s, random)
	s.Storage.TableBytes, s.Storage.MergeRangeBytes, s.Storage.CheckpointAge = 4096, 4096, time.Second
	s.Storage.MinListedTableCount = 0
	s.Storage.ErasureDelay = s.getMinErasureDelay()
}

// recreateAccountDuringErasure delays the erasure of an account, while its later records are checkpointed and merged.
func (r *run) recreateAccountDuringErasure() {
	if !r.waitUntilSettled() {
		return
	}
	history, account := r.checker.shards[0], largeAccount{r, []byte(r.FindAccount(0, 0))}
	// Only the erasure writes this value again. It does not compress, and is too large for a merge with later runs.
	neighborValue := make([]byte, 32<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(neighborValue)
	r.Execute(account.newRangeWrite(0, 1, 0))
	account.checkpoint(r.NewPut("neighbor", "key", string(neighborValue)))
	hasMerge, isErasing := func() bool { return len(history.manifest.Merges) > 0 }, false
	erasurePuts := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		isHeld := bytes.Contains(request.Data, neighborValue)
		isErasing = isErasing || isHeld
		return isHeld
	})
	r.Execute(r.NewWrite(record.WriteHeader{Account: account.name, DeleteAccount: true}))
	r.RunUntil(readyTimeout, func() bool { return isErasing })
	const rangeCount = 4
	for index := 0; index < 2*rangeCount && !hasMerge(); index++ {
		const count = largeAccountKeyCount / rangeCount
		account.checkpoint(account.newRangeWrite(index%rangeCount*count, count, 0))
		r.RunUntil(time.Second, hasMerge)
	}
	r.Coverage.countIf(PathMergeDuringErasure, isErasing && hasMerge())
	// The merge's next step then commits after the erasure.
	laterPuts := r.applyToRequests(Hold, func(request *BucketRequest) bool {
		_, isTable := table.ParseObjectKey(request.Key)
		return isTable && request.Method == MethodPut && !bytes.Contains(request.Data, neighborValue)
	})
	for _, rule := range []*Rule{erasurePuts, laterPuts} {
		rule.Remove()
		rule.Release()
		r.RunFor(r.Settings.Storage.CollectionDelay + r.drawDuration(0, 3*time.Second))
	}
	r.RunFor(r.Settings.Storage.ErasureDelay)
	account.export()
}

// startOnStoredHeads adds the heads that the fourth version wrote. No erasure covers them, so the first commit must
// drop them.
func (r *run) startOnStoredHeads() {
	if !r.waitUntilSettled() {
		return
	}
	history, account := r.checker.shards[0], largeAccount{r, []byte(r.FindAccount(0, 0))}
	revision := account.checkpoint(account.newRangeWrite(0, maxRangeCount, 0))
	r.stopAllNodes()
	stored := *history.manifest
	builder := table.NewBuilder(table.ID{Epoch: stored.Epoch, Number: 1 << 20}, r.Settings.Storage.BlockBytes, 0)
	builder.Add(&row.Row{Key: row.Key{Account: account.name}, Revision: revision})
	builder.Add(&row.Row{
		Key:      row.Key{Account: account.name, Collection: collectionNames[0], Name: formatLargeAccountKey(0)},
		Revision: revision, Value: []byte("stale"),
	})
	info, object := builder.Finish()
	stored.Heads, stored.HeadsIndex = manifest.Run{info}, stored.Checkpoint.Position.Index
	r.bucket.store(info.ID.ObjectKey(), object)
	r.bucket.store(manifest.GetObjectKey(0), stored.Encode())
	history.manifest = &stored
	r.restartAllNodes()
	r.Execute(r.NewGet(string(account.name), string(formatLargeAccountKey(0))))
	r.Execute(r.NewWrite(record.WriteHeader{Account: account.name, DeleteAccount: true}))
	r.Coverage[PathStoredHeads]++
	if !r.pollUntil(readyTimeout, func() bool { return r.GetObject(info.ID.ObjectKey()) == nil }) {
		r.failf("erasure", "the heads in %s keep a deleted account for %v", info.ID.ObjectKey(), readyTimeout)
	}
}
