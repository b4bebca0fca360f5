package dataset

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

const (
	compareStepBytes = 64 << 20
)

// CompareCommand reads only tables, so both clusters must have been idle until their memtables were empty.
// No record of the source may have been overwritten or deleted since the backup.
type CompareCommand struct {
	Shape            Shape     `embed:""`
	Bucket           string    `required:"" placeholder:"s3://NAME/PREFIX" help:"The source."`
	BucketEndpoint   string    `required:"" placeholder:"URL" help:"S3 endpoint of the source."`
	Restored         string    `required:"" placeholder:"s3://NAME/PREFIX" help:"The restored cluster."`
	RestoredEndpoint string    `required:"" placeholder:"URL" help:"S3 endpoint of the restored cluster."`
	BackupStart      time.Time `required:"" placeholder:"TIME" help:"RFC 3339 time at which the backup began."`

	equalCount, laterCount atomic.Int64
}

// Run implements the command.
func (c *CompareCommand) Run(ctx context.Context) error {
	return c.compareBuckets(ctx, s3store.Config{URL: c.Bucket, Endpoint: c.BucketEndpoint},
		s3store.Config{URL: c.Restored, Endpoint: c.RestoredEndpoint})
}

func (c *CompareCommand) compareBuckets(ctx context.Context, source, restored s3store.Config) error {
	var clients []bucket.Client
	for _, config := range []s3store.Config{source, restored} {
		store, err := s3store.Open(ctx, config)
		if err != nil {
			return err
		}
		defer store.Close()
		clients = append(clients, NewBucketClient(store))
	}
	err := task.Goroutines{}.RunParallel(ctx, c.Shape.CountShards(), runtime.GOMAXPROCS(0),
		func(ctx context.Context, shard int) error {
			return c.compareShard(ctx, clients[0], clients[1], record.ShardID(shard))
		})
	fmt.Printf("%d records are equal in value and revision, and %d were written after their account's backup\n",
		c.equalCount.Load(), c.laterCount.Load())
	return err
}

// compareShard requires that each restored account is a prefix of the source's, with all that was flushed at
// BackupStart.
func (c *CompareCommand) compareShard(ctx context.Context, source, restored bucket.Client, shard record.ShardID) error {
	isUnmatched, accountRevisions := map[uint64]bool{}, map[string]record.Position{}
	if err := visitRecords(ctx, restored, shard, func(next *row.Row, digest uint64) {
		isUnmatched[digest] = true
		if next.Revision.IsAfter(accountRevisions[string(next.Account)]) {
			accountRevisions[string(next.Account)] = next.Revision
		}
	}); err != nil {
		return err
	}
	var mismatch error
	restoredCount := len(isUnmatched)
	err := visitRecords(ctx, source, shard, func(next *row.Row, digest uint64) {
		switch {
		case isUnmatched[digest]:
			delete(isUnmatched, digest)
		// The key of a load's record is the time at which it was sent.
		case next.Revision.IsAfter(accountRevisions[string(next.Account)]) &&
			ParseWriteTime(string(next.Name)).After(c.BackupStart.Add(-guarantee.FlushDeadline)):
			c.laterCount.Add(1)
		default:
			mismatch = fmt.Errorf("the restored shard %d lacks the record %q of revision %v",
				shard, next.Key, next.Revision)
		}
	})
	c.equalCount.Add(int64(restoredCount - len(isUnmatched)))
	if err == nil && len(isUnmatched) > 0 {
		err = fmt.Errorf("the restored shard %d has %d records that the source lacks", shard, len(isUnmatched))
	}
	return errors.Join(err, mismatch)
}

// visitRecords merges a shard's runs, and calls visit for each record with a digest of its key, revision and value.
func visitRecords(ctx context.Context, client bucket.Client, shard record.ShardID, visit func(*row.Row, uint64)) error {
	m, err := manifest.Load(ctx, client, shard)
	if err != nil {
		return err
	}
	source := reader.NewSource(ctx, client, nil, nil)
	steps, err := compaction.PlanMerge(source, m.Runs, compaction.Rules{IsOldest: true}, compareStepBytes)
	for index := 0; index < len(steps) && err == nil; index++ {
		err = steps[index].Fetch(source)
		if err == nil {
			_, err = steps[index].Merge(&recordVisitor{visit: visit})
		}
	}
	return err
}

// recordVisitor is a compaction.Output.
type recordVisitor struct {
	visit   func(*row.Row, uint64)
	encoded []byte
}

func (v *recordVisitor) Add(next *row.Row) {
	if !next.IsRequest() && !next.IsAccount() {
		v.encoded = append(record.AppendPosition(row.AppendKey(v.encoded[:0], &next.Key), next.Revision), next.Value...)
		v.visit(next, xxhash.Sum64(v.encoded))
	}
}

func (*recordVisitor) AddContinuedAccount(*row.Row) {}
