package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// maxObjectCountAge is the age until which the size of a listing predicts that of the next.
	maxObjectCountAge = 20 * time.Second
	// ExpiryProbeKey gets a PUT that can store nothing.
	ExpiryProbeKey = logstream.KeyPrefix + "expiry-probe"
)

var errPending = errors.New("a stream may hold entries of the deleted account")

// inventories is the part of an owner's checks that lists all streams.
type inventories struct {
	sharedListing
	// objectCount is the size of the last listing. The streams may have outgrown it from countExpiresAt on.
	objectCount    int
	countExpiresAt time.Duration
	// isExpiryEnforced says that the bucket has refused an expired PUT.
	isExpiryEnforced bool
}

func (c *Checker) enqueueInventory(q *query) { c.inventories.enqueue(q, c.startInventory) }

// startInventory shares one listing among the queries that arrived before it began, and have the same members.
func (c *Checker) startInventory() {
	s := &c.inventories
	m, queryCount, expectedCount, isEnforced := s.queries[0].checkedMap, 1, s.objectCount, s.isExpiryEnforced
	for queryCount < len(s.queries) && slices.Equal(s.queries[queryCount].checkedMap.Members, m.Members) {
		queryCount++
	}
	if c.Executor.Now() >= s.countExpiresAt {
		expectedCount = max(expectedCount, logstream.EstimateObjectCount(m))
	}
	c.Executor.Spawn(func(ctx context.Context) func() {
		inventory, err := logstream.StreamInventory{ObjectCount: expectedCount}, error(nil)
		if !isEnforced {
			isEnforced, err = c.probeExpiry(ctx)
		}
		if err == nil {
			inventory, err = logstream.BuildStreamInventory(ctx, c.Bucket, m, expectedCount, isEnforced)
		}
		return func() {
			s.objectCount, s.countExpiresAt = inventory.ObjectCount, c.Executor.Now()+maxObjectCountAge
			s.isExpiryEnforced = isEnforced
			s.finish(queryCount, err, func(q *query) { c.checkStreams(q, &inventory) }, c.startInventory)
		}
	})
}

// probeExpiry reports whether the bucket refuses an expired PUT. One that checks no signatures does not.
func (c *Checker) probeExpiry(ctx context.Context) (isEnforced bool, _ error) {
	nowMs := c.Permits.config.GetBucketTimeMs()
	if nowMs == 0 {
		return false, nil
	}
	put := func(lifetime time.Duration) error {
		getExpiry := func(context.Context) (int64, error) { return nowMs + lifetime.Milliseconds(), nil }
		_, err := c.UnmonitoredStore.Put(bucket.WithExpiry(ctx, getExpiry), ExpiryProbeKey, nil, bucket.UnmatchedETag)
		return err
	}
	expiredLifetime := -dateError - c.Permits.config.UploadIdleTimeout
	err := put(expiredLifetime)
	if errors.Is(err, bucket.ErrExpired) {
		// A refusal for another reason, such as the credentials, looks the same, but also meets a valid PUT.
		err = put(maxPutLifetime)
		if !errors.Is(err, bucket.ErrPreconditionFailed) {
			return false, err
		}
		// That other reason may have ended before the valid PUT.
		if err = put(expiredLifetime); errors.Is(err, bucket.ErrExpired) {
			return true, nil
		}
	}
	if errors.Is(err, bucket.ErrPreconditionFailed) {
		return false, nil
	}
	return false, err
}

// checkStreams reads what the inventory cannot tell from keys, and no watermark covers.
func (c *Checker) checkStreams(q *query, inventory *logstream.StreamInventory) {
	finish := func() { c.purgeCache(q, c.completeErasure) }
	streams := slices.Concat(inventory.Absent, inventory.NonMembers, inventory.UpWithAnswers)
	switch {
	case inventory.HoldsRelocatedLog(q.shard, q.deletion):
		q.reply(record.ErasurePending)
		return
	case len(streams) == 0:
		finish()
		return
	case c.checkCount >= 2*MaxCheckCount: // New queries must not starve this step.
		q.refuse("its owner has reached the limit of concurrent checks")
		return
	}
	c.checkCount++
	c.Executor.Spawn(func(ctx context.Context) func() {
		err := c.Bucket.Runtime.RunParallel(ctx, len(streams), checkParallelism,
			func(ctx context.Context, index int) error {
				member := q.checkedMap.FindMember(streams[index])
				return q.checkStream(ctx, logstream.Stream{
					Client: c.Bucket, ID: streams[index], IsPlanned: member != nil && member.IsRestore(),
				}, inventory)
			})
		var failure *record.Error
		if err != nil && !errors.Is(err, errPending) {
			failure = record.Errorf(record.CodeUnavailable, "check the streams of stopped processes: %v", err)
		}
		return func() {
			if c.finishCheck(q, err == nil, failure) {
				finish()
			}
		}
	})
}

// checkStream returns errPending if stream may hold an entry of the shard through the deletion.
func (q *query) checkStream(ctx context.Context, stream logstream.Stream, inventory *logstream.StreamInventory) error {
	switch {
	case slices.Contains(inventory.UpWithAnswers, stream.ID):
		return q.checkAnswers(ctx, stream, q.deletion)
	case slices.Contains(inventory.Absent, stream.ID):
		return q.checkObjects(ctx, stream, q.deletion)
	}
	// Later entries are from a process that has joined since the map, whose watermark was not checked.
	err := q.checkObjects(ctx, stream, logstream.MaxPosition)
	if !errors.Is(err, errPending) {
		return err
	}
	return cmp.Or(q.checkObjects(ctx, stream, q.deletion),
		fmt.Errorf("%s%v/ has entries of shard %d, but is not in the map", logstream.KeyPrefix, stream.ID, q.shard))
}

// checkObjects lists the stream again, so a deletion that the bucket has confirmed but not applied does not count.
func (q *query) checkObjects(ctx context.Context, stream logstream.Stream, limit record.Position) error {
	mayHold, err := stream.MayHoldEntries(ctx, q.shard, limit)
	switch {
	case err != nil:
		return err
	case mayHold:
		return errPending
	}
	return q.checkAnswers(ctx, stream, limit)
}

func (q *query) checkAnswers(ctx context.Context, stream logstream.Stream, limit record.Position) error {
	answers, err := recovery.LoadAnswers(ctx, stream.Client, stream.ID)
	if err == nil && answers.HoldsEntries(q.shard, limit) {
		return errPending
	}
	return err
}
