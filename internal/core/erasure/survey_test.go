package erasure

import (
	"context"
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// probedStore fails each PUT with one error before its expiry, and with another after it.
type probedStore struct {
	bucket.Store
	validErr, expiredErr error
}

func (s probedStore) Put(ctx context.Context, _ string, _ []byte, _ string) (string, error) {
	if expiryMs, _ := bucket.GetExpiry(ctx); expiryMs > startMs {
		return "", s.validErr
	}
	return "", s.expiredErr
}

func TestExpiryCountsAsEnforcedOnlyIfValidPutIsAdmitted(t *testing.T) {
	for name, test := range map[string]struct {
		store               probedStore
		isEnforced, isError bool
	}{
		"enforces the expiry": {probedStore{nil, bucket.ErrPreconditionFailed, bucket.ErrExpired}, true, false},
		"ignores the expiry": {
			probedStore{nil, bucket.ErrPreconditionFailed, bucket.ErrPreconditionFailed}, false, false,
		},
		"denies all PUTs": {probedStore{nil, errors.New("denied"), bucket.ErrExpired}, false, true},
	} {
		c := NewChecker(Config{Permits: newPermitsFixture(t, clusterversion.V5).Permits, UnmonitoredStore: test.store})
		if isEnforced, err := c.probeExpiry(t.Context()); isEnforced != test.isEnforced || err != nil != test.isError {
			t.Errorf("for a store that %s, isEnforced is %t and the error is %v", name, isEnforced, err)
		}
	}
}

// recoveringStore ignores expiries, and denies its first PUT.
type recoveringStore struct {
	bucket.Store
	hasDenied bool
}

func (s *recoveringStore) Put(context.Context, string, []byte, string) (string, error) {
	if !s.hasDenied {
		s.hasDenied = true
		return "", bucket.ErrExpired
	}
	return "", bucket.ErrPreconditionFailed
}

func TestDenialThatEndsDuringProbeIsNoExpiry(t *testing.T) {
	permits := newPermitsFixture(t, clusterversion.V5).Permits
	c := NewChecker(Config{Permits: permits, UnmonitoredStore: &recoveringStore{}})
	if isEnforced, err := c.probeExpiry(t.Context()); isEnforced || err != nil {
		t.Errorf("isEnforced is %t and the error is %v, expected false and nil", isEnforced, err)
	}
}
