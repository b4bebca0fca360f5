package bucketguard

import (
	"errors"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

func TestUnsafeStoreGetsOnlyFlushes(t *testing.T) {
	f := newFixture(t)
	store, violation := f.guard.GetStore(), errors.New("it ignores conditions")
	f.guard.config.GetStoreViolation = func() error { return violation }
	f.advance(0)
	failures := f.guard.ListFailures()
	if len(failures) != 1 || !failures[0].RefusesWrites || failures[0].Object != "" ||
		!strings.Contains(failures[0].Message, violation.Error()) {
		t.Errorf("the failures are %+v, expected the violation", failures)
	}
	_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityFlush), "segment", nil, "")
	f.requireSuccess(err)
	_, err = store.Put(bucket.WithPriority(t.Context(), bucket.PriorityMap), "other", nil, "")
	if deleteErr := store.Delete(t.Context(), []string{"segment"}); err == nil || deleteErr == nil {
		t.Errorf("a PUT gave %v and a DELETE %v, expected two errors", err, deleteErr)
	}

	violation = nil
	f.advance(0)
	_, err = store.Put(t.Context(), "other", nil, "")
	f.requireSuccess(errors.Join(err, store.Delete(t.Context(), []string{"segment"})))
}
