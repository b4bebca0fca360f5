package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

func TestStartReplacesNoObjectBeforeProbeHasPassed(t *testing.T) {
	probePassed := make(chan struct{})
	store := probedStore{memstore.New(), probePassed}
	etag, err := store.Put(t.Context(), "map", []byte{1}, "")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := store.Put(ctx, "map", []byte{2}, etag); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the PUT before the probe gave %v, expected a timeout", err)
	}
	if _, err := store.List(ctx, ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the LIST before the probe gave %v, expected a timeout", err)
	}
	if err := store.Delete(ctx, []string{"map"}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the DELETE before the probe gave %v, expected a timeout", err)
	}
	close(probePassed)
	if _, err := store.Put(t.Context(), "map", []byte{2}, etag); err != nil {
		t.Fatal(err)
	}
}

func TestStartAwaitsOnlyFirstOfRefusalAndProbe(t *testing.T) {
	for _, test := range []struct{ hasProbePassed, isThrottled bool }{{true, true}, {false, false}} {
		probe := &storeProbe{store: probedStore{probePassed: make(chan struct{})}}
		probe.failure, probe.cancel = context.WithCancelCause(t.Context())
		if test.hasProbePassed {
			close(probe.store.probePassed)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := probe.waitForRefusal(ctx, func(ctx context.Context) bool {
			if test.isThrottled {
				<-ctx.Done()
			}
			return !test.isThrottled
		})
		if err != nil || ctx.Err() != nil {
			t.Errorf("with %+v the wait gave %v and its context %v, expected no error", test, err, ctx.Err())
		}
		cancel()
		probe.stop()
	}
}
