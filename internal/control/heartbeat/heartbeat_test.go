package heartbeat

import (
	"errors"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/task"
)

func TestNewControllerStoresOnlyAfterItHasTheETag(t *testing.T) {
	client := bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}, MaxAttempts: 1}
	expectRunning := func(expected ...clustermap.Incarnation) {
		t.Helper()
		object, err := client.Get(t.Context(), Key, bucket.Range{})
		if running := decodeRunning(object.Data); err != nil || !slices.Equal(running, expected) {
			t.Fatalf("the heartbeat has %v, %v; expected %v", running, err, expected)
		}
	}
	if _, err := Store(t.Context(), client, []clustermap.Incarnation{1, 2}, 1, ""); err != nil {
		t.Fatal(err)
	}
	etag, err := Store(t.Context(), client, []clustermap.Incarnation{2}, 2, "")
	if _, isConflict := errors.AsType[*bucket.ConflictError](err); !isConflict {
		t.Fatalf("got %v, expected a conflict", err)
	}
	expectRunning(1, 2)
	if _, err := Store(t.Context(), client, []clustermap.Incarnation{2}, 3, etag); err != nil {
		t.Fatal(err)
	}
	expectRunning(2)
}

func FuzzDecodeRunning(f *testing.F) {
	f.Add([]byte("12345678\x0112345678"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		data := format.End(append(format.Begin(nil), payload...), 0)
		if running := decodeRunning(data); len(running) > len(payload)/8 {
			t.Errorf("%d bytes gave %d processes", len(payload), len(running))
		}
		data[len(data)/2] ^= 1
		if running := decodeRunning(data); running != nil {
			t.Errorf("a damaged object gave %v", running)
		}
	})
}
