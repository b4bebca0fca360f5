package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// These auxiliary runs give appends and adds what the ordinary workload lacks: records at keys that appends have yet
// to generate, and retries whose results only the tables have.

func configureUncachedTables(s *Settings, random *rand.Rand) {
	configureLargeAccounts(s, random)
	s.CacheMemoryBytes, s.CacheDiskBytes = 0, 0
	s.Storage.CheckpointAge = time.Second
}

// appendToImportedKeys stores records and tombstones at the keys of future appends, as an import from another cluster
// can. Other writes then change those keys while an append's lookup reads the tables.
func (r *run) appendToImportedKeys() {
	if !r.waitUntilSettled() {
		return
	}
	const revisionCount, maxAppendCount = 60, 40
	account := largeAccount{r, []byte(r.FindAccount(0, 0))}
	header := record.WriteHeader{Account: account.name}
	formatPrefix := func(index int) []byte { return fmt.Appendf(nil, "%02d/", index) }
	position := r.Execute(r.newProbe(0)).GetRevision()
	var puts, deletes []record.Operation
	for range revisionCount {
		position.Index++
		for index := range maxAppendCount {
			if r.drawChance(0.5 / float64(1+index)) {
				key := record.FormatAppendedKey(formatPrefix(index), r.GetMap().Timelines.GetRevision(position), index)
				puts = append(puts, record.Operation{Collection: collectionNames[0], Key: key, Value: []byte("old")})
				if r.drawChance(0.3) {
					deletes = append(deletes, record.Operation{Collection: collectionNames[0], Key: key, Delete: true})
				}
			}
		}
	}
	account.checkpoint(r.NewWrite(header, puts...))
	account.checkpoint(r.NewWrite(header, deletes...))
	for r.violation == nil && position.IsAfter(r.checker.shards[0].committed) {
		appends := make([]record.Operation, drawOne(r.random, 1, 1, maxAppendCount))
		for index := range appends {
			appends[index] = record.Operation{
				Kind: record.OperationAppend, Collection: collectionNames[0], Key: formatPrefix(index),
			}
		}
		call := r.client.Start(r.NewWrite(header, appends...), FailoverDeadline)
		for range drawOne(r.random, 0, 1, 2, 4) {
			r.RunFor(r.drawDuration(0, r.Settings.BucketLatency/2))
			r.Send(r.GetOwner(0), r.newProbe(0))
		}
		r.requireResult(r.Wait(call))
		r.Coverage.countIf(PathAppendToExistingKey, !call.IsOK())
	}
	account.export()
}

// requireResult fails unless call, which has met no fault, says something about the shard's content.
func (c *Cluster) requireResult(call *Call) {
	if !call.IsDone || !isResult(&wire.Reply{Failure: call.Failure}) {
		c.failf("P5", "%v has no result: %v", call, call.Failure)
	}
}

func configureErasedSums(s *Settings, random *rand.Rand) {
	configureSlowErasure(s, random)
	s.Storage.HistoryRetention = drawOne(random, 0, longRetention)
}

// retryCheckpointedAdds repeats adds after their checkpoint, and after the erasure of one's account. The other one must
// still get its first sum.
func (r *run) retryCheckpointedAdds() {
	if !r.waitUntilSettled() {
		return
	}
	erased, kept := largeAccount{r, []byte(r.FindAccount(0, 0))}, largeAccount{r, []byte(r.FindAccount(0, 1))}
	newAdd := func(account largeAccount) *Call {
		addition := record.NewAddition(1 + r.random.Int64N(1000))
		return r.NewWrite(record.WriteHeader{Account: account.name}, record.Operation{
			Kind: record.OperationAdd, Collection: collectionNames[0], Key: counterNames[0], Value: addition.Encode(),
		})
	}
	erasedAdd, keptAdd := r.Execute(newAdd(erased)), newAdd(kept)
	kept.checkpoint(keptAdd)
	erased.checkpoint(r.NewWrite(record.WriteHeader{Account: erased.name, DeleteAccount: true}))
	for range 2 {
		r.RunFor(r.drawDuration(0, r.Settings.Storage.ErasureDelay))
		if r.drawChance(0.5) {
			r.GetOwner(0).Node.Restart()
			r.RequireWritable()
		}
		r.requireResult(r.Execute(r.decodeCall(keptAdd.frameType, keptAdd.payload)))
		r.Coverage.countIf(PathErasedSum, !r.Execute(r.decodeCall(erasedAdd.frameType, erasedAdd.payload)).IsOK())
	}
	erased.export()
}
