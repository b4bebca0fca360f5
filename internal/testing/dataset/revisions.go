package dataset

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task"
)

// startPosition is that of the first entry of each shard's log. Its records follow in time order.
var startPosition = record.Position{Epoch: 1, Index: 1}

// visitShards calls visit concurrently with the accounts of each shard of part.
func (s Shape) visitShards(ctx context.Context, part Part, visit func(context.Context, int, []uint32) error) error {
	accounts := make([][]uint32, s.CountShards())
	for index := range uint32(s.CountAccounts()) {
		shard := s.GetShard(index)
		accounts[shard] = append(accounts[shard], index)
	}
	visitIfContained := func(ctx context.Context, shard int) error {
		if !part.Contains(shard) {
			return nil
		}
		return visit(ctx, shard, accounts[shard])
	}
	return task.Goroutines{}.RunParallel(ctx, len(accounts), runtime.GOMAXPROCS(0), visitIfContained)
}

type recordID struct {
	timeUs     uint64
	collection *Collection
	rank       int
}

// listRecords returns the records of the accounts in the order of their writes.
func (s Shape) listRecords(accountIndexes []uint32) (records []recordID) {
	for _, accountIndex := range accountIndexes {
		account := s.GetAccount(accountIndex)
		for kind := range KindCount {
			c := account.GetCollection(kind)
			for rank := range c.RecordCount {
				records = append(records, recordID{c.getTimeUs(c.GetKey(rank)), &c, rank})
			}
		}
	}
	slices.SortFunc(records, func(a, b recordID) int {
		if a.timeUs != b.timeUs {
			return cmp.Compare(a.timeUs, b.timeUs)
		}
		return cmp.Or(cmp.Compare(a.collection.GetID(), b.collection.GetID()), cmp.Compare(a.rank, b.rank))
	})
	return records
}

// GetID returns a number that no other collection of the data set has.
func (c *Collection) GetID() uint32 { return c.AccountIndex*uint32(KindCount) + uint32(c.Kind) }

// GetCollection is the inverse of Collection.GetID.
func (s Shape) GetCollection(id uint32) Collection {
	account := s.GetAccount(id / uint32(KindCount))
	return account.GetCollection(Kind(id % uint32(KindCount)))
}

// Revisions has the revision of each record of a Part, in 4 bytes. With it a load can put a condition on a
// record without a read, which would warm the caches.
type Revisions struct {
	// logIndexes is indexed by a collection's ID, and then by rank.
	logIndexes [][]uint32
}

// ComputeRevisions repeats the builder's ordering of the writes.
func ComputeRevisions(ctx context.Context, shape Shape, part Part) (Revisions, error) {
	logIndexes := make([][]uint32, shape.CountAccounts()*int(KindCount))
	err := shape.visitShards(ctx, part, func(_ context.Context, _ int, accountIndexes []uint32) error {
		records := shape.listRecords(accountIndexes)
		unassigned := make([]uint32, len(records))
		for index, r := range records {
			id, count := r.collection.GetID(), r.collection.RecordCount
			if logIndexes[id] == nil {
				logIndexes[id], unassigned = unassigned[:count], unassigned[count:]
			}
			logIndexes[id][r.rank] = uint32(startPosition.Index) + 1 + uint32(index)
		}
		return nil
	})
	return Revisions{logIndexes}, err
}

// Get returns the revision of a record.
func (r Revisions) Get(c *Collection, rank int) record.Position {
	return record.Position{Epoch: startPosition.Epoch, Index: uint64(r.logIndexes[c.GetID()][rank])}
}
