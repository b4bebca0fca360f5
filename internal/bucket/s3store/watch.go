package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// existingKey is shared by all nodes, and never deleted.
	existingKey       = probePrefix + "existing"
	intervalsPerCheck = int(bucket.AuditInterval / bucket.RepairCheckInterval)
)

// GetViolation returns why the store is unsafe, or nil. A proxy or an upgrade can make it so at any time.
// See journal/decisions/store-requirements.md.
func (s *Store) GetViolation() error {
	if violation := s.violation.Load(); violation != nil {
		return *violation
	}
	return nil
}

// recordViolation returns an error that GetViolation repeats until the store passes a whole probe.
func (s *Store) recordViolation(format string, arguments ...any) error {
	err := fmt.Errorf("%w: %s %s", errMisconfigured, s.url, fmt.Sprintf(format, arguments...))
	s.violation.Store(&err)
	return err
}

func (s *Store) recordAcceptedPut(description string) error {
	return s.recordViolation("accepted a PUT with %s, so a stale node could overwrite newer data", description)
}

// WatchRequirements keeps GetViolation current until ctx ends. During a violation, it probes the store every interval.
// Every listing checks its own order. But a PUT whose condition holds shows nothing, so each period of
// intervalsPerCheck with PUTs adds one whose condition fails, with If-Match and If-None-Match in turn.
func (s *Store) WatchRequirements(ctx context.Context, interval time.Duration) {
	ctx = bucket.WithPriority(ctx, bucket.PriorityRecovery)
	checkedBytes, etags := s.counters.bytesOut.Load(), [2]string{bucket.UnmatchedETag, ""}
	for tick := 1; (task.Goroutines{}).Sleep(ctx, interval) == nil; tick++ {
		switch violation := s.violation.Load(); {
		case violation != nil:
			s.logger.Error("the bucket is unsafe, so writes are refused", "error", *violation)
			if s.CheckRequirements(ctx) == nil && s.violation.CompareAndSwap(violation, nil) {
				s.logger.Info("the bucket meets the requirements again")
			}
		case tick%intervalsPerCheck == 0 && s.counters.bytesOut.Load() != checkedBytes:
			s.checkRefusal(ctx, etags[0])
			checkedBytes, etags = s.counters.bytesOut.Load(), [2]string{etags[1], etags[0]}
		}
	}
}

// checkRefusal records a violation if the store accepts a PUT of existingKey whose condition fails.
func (s *Store) checkRefusal(ctx context.Context, expectedETag string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// Put itself records the acceptance of bucket.UnmatchedETag. Without an ETag, it may have created the object.
	if _, err := s.Put(ctx, existingKey, []byte(rand.Text()), expectedETag); err == nil && expectedETag == "" {
		_ = s.expectRefused(ctx, existingKey, "", existingKeyDescription) // Status shows other errors.
	}
}

// RefusesDuplicateCreation reports whether one PUT shows that the store enforces If-None-Match. The first call on a
// bucket creates the object for that, and so returns false.
func (s *Store) RefusesDuplicateCreation(ctx context.Context) bool {
	_, err := s.Put(bucket.WithPriority(ctx, bucket.PriorityMap), existingKey, []byte(rand.Text()), "")
	return errors.Is(err, bucket.ErrPreconditionFailed)
}

// IsMisconfigured reports whether err needs an operator, and not another attempt.
func IsMisconfigured(err error) bool { return errors.Is(err, errMisconfigured) }
