package logstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// DefaultTrimInterval is the usual time between two deletions of a stream's own segments.
	DefaultTrimInterval = time.Minute
	// earlyTrimBytes of new segments bring the next deletion forward, to bound a busy node's garbage.
	earlyTrimBytes = 256 << 20
)

// maintenance is the state of a Writer's trims and audits. At most one of them runs at a time.
type maintenance struct {
	// bound is the highest lower bound that is known to be stored.
	bound Sequence
	// segments and submitTimes describe the flushed segments from bound on.
	segments    []bucket.ObjectInfo
	submitTimes []time.Duration
	// relocated logs are those that the last trim left.
	relocatedLogs []relocatedLog
	settling      settling

	isRunning               bool
	nextTrimAt, nextAuditAt time.Duration
	bytesSinceTrim          int64
	trimErr                 error
	// damage is the result of the last audit that could read the bucket.
	damage *record.Error
}

// hasGarbage reports whether a trim is needed even if the bound stays.
func (m *maintenance) hasGarbage(now time.Duration) bool {
	return m.damage != nil || len(m.relocatedLogs) > 0 || m.trimErr != nil || m.settling.isListingDue(m.bound, now)
}

// SetTrimInterval replaces WriterConfig.TrimInterval.
func (w *Writer) SetTrimInterval(interval time.Duration) {
	w.config.TrimInterval = interval
	w.maintenance.nextTrimAt = min(w.maintenance.nextTrimAt, w.executor.Now()+interval)
}

// Tick deletes the prefix of the stream that is released or expired, and audits the rest.
func (w *Writer) Tick() {
	m, now := &w.maintenance, w.executor.Now()
	switch {
	case m.isRunning:
	case m.bound == w.flushedCount && !m.hasGarbage(now):
		m.nextAuditAt = now + bucket.AuditInterval
	case now >= m.nextTrimAt || m.bytesSinceTrim >= earlyTrimBytes:
		m.nextTrimAt, m.bytesSinceTrim = now+w.executor.Jitter(w.config.TrimInterval), 0
		if bound := w.selectBound(); max(bound.sequence, w.findUnexpired()) > m.bound || m.hasGarbage(now) {
			w.startMaintenance(&bound)
		}
	case now >= m.nextAuditAt:
		w.startMaintenance(nil)
	}
}

func (w *Writer) selectBound() lowerBound {
	bound := lowerBound{sequence: w.flushedCount}
	for shard := range w.histories {
		// The fragments below the stored bound are in relocated logs.
		fragments := w.histories[shard].fragments
		index := slices.IndexFunc(fragments, func(fragment writtenFragment) bool {
			return fragment.sequence >= w.maintenance.bound
		})
		if index >= 0 {
			bound.sequence = min(bound.sequence, fragments[index].sequence)
		}
		bound.floors.raise(record.ShardID(shard), w.histories[shard].floor)
	}
	return bound
}

// findUnexpired returns the first segment that has not expired.
func (w *Writer) findUnexpired() Sequence {
	m, expiry, expiredCount := &w.maintenance, w.config.GetExpiry(), 0
	for expiredCount < len(m.submitTimes) && expiry.isExpired(w.executor.Now()-m.submitTimes[expiredCount]) {
		expiredCount++
	}
	return m.bound + Sequence(expiredCount)
}

// startMaintenance audits the stream and, unless bound is nil, trims it. New damage postpones the
// trim, so that it is reported before a higher bound makes it harmless.
func (w *Writer) startMaintenance(bound *lowerBound) {
	m := &w.maintenance
	stream := Stream{Client: w.config.Stream.Client.WithMaxAttempts(bucket.JobAttemptCount), ID: w.config.Stream.ID}
	m.isRunning = true
	knownBound, segments, wasDamaged := m.bound, slices.Clip(m.segments), m.damage != nil
	unexpired, expiry, relocatedLogs := w.findUnexpired(), w.config.GetExpiry(), m.relocatedLogs
	expiredCount := m.settling.countExpired(m.bound, w.executor.Now())
	var replacement *lowerBound
	if wasDamaged && bound != nil && stream.isBoundDamage(m.damage) {
		replacement = new(w.getStoredBound())
	}
	w.executor.Spawn(func(ctx context.Context) func() {
		ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
		objects, err := stream.audit(ctx, knownBound, segments, relocatedLogs)
		damage, isDamaged := errors.AsType[*record.Error](err)
		isAudited := err == nil || isDamaged
		if isDamaged && !wasDamaged {
			bound = nil
		}
		var expiryErr error
		if isAudited && bound != nil {
			if replacement != nil {
				expiryErr = stream.replaceDamagedBound(ctx, *replacement)
			}
			if expiryErr == nil && (unexpired > bound.sequence || len(relocatedLogs) > 0) {
				expiryErr = stream.openAndExpire(ctx, bound, unexpired, expiry)
			}
			bound.avoidLostSlot(objects, knownBound, knownBound+Sequence(len(segments)))
			*bound, err = stream.trim(ctx, objects, *bound, nil)
		}
		return func() {
			m.isRunning, m.nextAuditAt = false, w.executor.Now()+bucket.AuditInterval
			if isAudited {
				w.setDamage(damage)
			}
			if bound == nil {
				return
			}
			if err == nil {
				w.finishTrim(*bound)
				w.recordListing(objects, expiredCount, bound)
			}
			m.trimErr = cmp.Or(err, expiryErr)
			if m.trimErr != nil {
				w.config.Logger.Warn("deleting log segments failed", "error", m.trimErr)
				// Status names the failure until a trim succeeds.
				m.nextTrimAt = min(m.nextTrimAt, w.executor.Now()+bucket.RepairCheckInterval)
			}
		}
	})
}

// audit lists the stream's objects. It returns a *record.Error, with the listing, unless the stored
// bound is at least knownBound, and those of segments and relocated logs that it does not replace are
// unchanged. segments begins at knownBound.
func (s Stream) audit(
	ctx context.Context, knownBound Sequence, segments []bucket.ObjectInfo, relocatedLogs []relocatedLog,
) ([]bucket.ObjectInfo, error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil {
		return nil, err
	}
	stored, _, err := s.readBound(ctx)
	if err != nil {
		return objects, err
	}
	if stored.sequence < knownBound {
		return objects, record.NewCorruptionError(getBoundKey(s.ID),
			fmt.Errorf("it is missing or older than the bound %d that was stored", knownBound))
	}
	for offset, segment := range segments {
		if err := checkListed(objects, segment); err != nil && knownBound+Sequence(offset) >= stored.sequence {
			return objects, record.NewCorruptionError(segment.Key, err)
		}
	}
	for _, kept := range relocatedLogs {
		err := checkListed(objects, bucket.ObjectInfo{Key: kept.getKey(s.ID), SizeBytes: kept.sizeBytes})
		if err != nil && !stored.covers(kept) && !kept.isRetainedSegment() {
			return objects, record.NewCorruptionError(kept.getKey(s.ID), err)
		}
	}
	return objects, nil
}

// checkListed returns an error unless the sorted objects have expected. Not every store lists ETags.
func checkListed(objects []bucket.ObjectInfo, expected bucket.ObjectInfo) error {
	index, isListed := slices.BinarySearchFunc(objects, expected.Key, func(object bucket.ObjectInfo, key string) int {
		return cmp.Compare(object.Key, key)
	})
	if !isListed {
		return bucket.ErrNotFound
	}
	actual := objects[index]
	if actual.SizeBytes != expected.SizeBytes ||
		cmp.Or(actual.ETag, expected.ETag) != cmp.Or(expected.ETag, actual.ETag) {
		return fmt.Errorf("it has %d bytes and the ETag %s, expected %d and %s",
			actual.SizeBytes, actual.ETag, expected.SizeBytes, expected.ETag)
	}
	return nil
}

func (w *Writer) setDamage(damage *record.Error) {
	m, now := &w.maintenance, w.executor.Now()
	if damage != nil {
		m.nextAuditAt = now + bucket.RepairCheckInterval
	}
	if damage != nil && m.damage == nil {
		w.config.Logger.Error("an object of this node's log stream is missing or damaged", "error", damage)
		m.nextTrimAt = now + w.config.TrimInterval
		if w.config.OnDamage != nil {
			w.config.OnDamage()
		}
	}
	m.damage = damage
}

func (w *Writer) finishTrim(bound lowerBound) {
	m, deletedCount := &w.maintenance, bound.sequence-w.maintenance.bound
	m.bound, m.relocatedLogs, m.segments, m.submitTimes = bound.sequence,
		bound.relocatedLogs, m.segments[deletedCount:], m.submitTimes[deletedCount:]
	for shard := range record.ShardID(len(w.histories)) {
		if position, hasFloor := bound.floors.Positions[shard]; hasFloor {
			// A floor from a manifest can exceed the checkpoint that this process knew.
			w.Release(shard, position)
			w.histories[shard].storedFloor = position
		}
	}
}

// ListFailures describes a late flush, a damaged object of the stream, and a failed trim.
func (w *Writer) ListFailures() (failures []status.Failure) {
	if deadline := max(FlushDeadline, w.GetMaxUnflushedAge()); w.GetPendingAge() > deadline {
		key := getSlotKey(w.config.Stream.ID, w.flushedCount)
		failures = append(failures, status.NewFailure(status.JobFlush, status.NoShard,
			fmt.Errorf("PUT %s has not succeeded within %v", key, deadline), true))
	}
	if damage := w.maintenance.damage; damage != nil {
		failures = append(failures, status.NewFailure(status.JobFlush, status.NoShard, damage, false))
	}
	if err := w.maintenance.trimErr; err != nil {
		failures = append(failures, status.NewFailure(status.JobCollection, status.NoShard, err, false))
	}
	return failures
}
