package storage

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A record expires by an ordinary delete in the log, and no result shows it as absent before that has committed. So a
// revision still determines an account's content, and no clock can bring a record back.
// See journal/decisions/expiry.md.

// maxBucketClockLag is how far the nodes' clocks may be ahead of the bucket's and still expire records. It covers
// the lag of a reading of that clock: a second, and the latency of the slowest useful request.
const maxBucketClockLag = 15 * time.Second

// ExpiryLog is the owner of a shard's log.
type ExpiryLog interface {
	// GetExpiryPosition returns the position of the log's next entry.
	GetExpiryPosition() record.Position
	// AppendExpiry passes write to Shard.AppendWrite and replicates it, unless the shard accepts no write now.
	AppendExpiry(write *record.Write) *record.Error
	// HasCapacityForSweep is false while clients may need the memory that deletes would take.
	HasCapacityForSweep() bool
}

// SetExpiryLog lets the shard delete expired records. It must precede any request.
func (s *Shard) SetExpiryLog(log ExpiryLog) { s.expiryLog = log }

func (s *Shard) getExpiryClock() reads.ExpiryClock {
	e, clock := s.engine, reads.ExpiryClock{ShardMs: s.timeUs / 1000}
	switch {
	case e.IsExpiryPaused:
	case e.IsTimeUnconfirmed:
		clock.DueMs = math.MaxInt64
	default:
		clock.DueMs = e.getClusterTimeUs() / 1000
		clock.NowMs, clock.DeletableMs = e.getLifetimeStartUs()/1000, clock.DueMs
		if e.BucketTimeUs != 0 {
			clock.DeletableMs = min(clock.DueMs, e.BucketTimeUs/1000+maxBucketClockLag.Milliseconds())
		}
	}
	return clock
}

// deleteExpired implements reads.Store.
func (s *Shard) deleteExpired(keys []row.Key, done func(*record.Error)) {
	s.probeExpiry(evaluation.NewExpiryProbe(keys), nil, done)
}

func (s *Shard) probeExpiry(probe *record.Write, lookup *evaluation.Lookup, done func(*record.Error)) {
	if s.failure != nil {
		done(s.failure)
		return
	}
	switch verdict := s.evaluator.FindExpired(probe, lookup); verdict.Kind {
	case evaluation.VerdictExpired:
		done(s.logExpiry(verdict.Expired))
	case evaluation.VerdictPending:
		s.evaluator.Prefetch(probe, record.Revision{}, func(lookup *evaluation.Lookup, failure *record.Error) {
			if failure != nil {
				done(failure)
			} else {
				s.probeExpiry(probe, lookup, done)
			}
		})
	default:
		done(verdict.Failure)
	}
}

// logExpiry gives the deletes a commit time that has reached their expiry, which binds all later owners.
func (s *Shard) logExpiry(expired *evaluation.ExpiredRecords) *record.Error {
	previousTimeUs := s.timeUs
	s.timeUs = max(s.timeUs, expired.LastExpiryMs*1000)
	position := s.expiryLog.GetExpiryPosition()
	id := record.NewExpiryRequestID(s.engine.getClusterTimeUs()/1000, s.id, position)
	if failure := s.expiryLog.AppendExpiry(expired.EncodeDeletes(id)); failure != nil {
		// The shard's time moves only through the log.
		s.timeUs = previousTimeUs
		return failure
	}
	s.reads.NoteExpiry(expired.Keys[0].Account, position.Index, expired.LastExpiryMs)
	s.engine.stats.ExpiredRecordCount += int64(len(expired.Keys))
	return nil
}
