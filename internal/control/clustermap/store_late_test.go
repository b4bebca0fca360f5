package clustermap

import (
	"context"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// pausingStore calls onPause once, after a GET of the root.
type pausingStore struct {
	bucket.Store
	onPause func()
}

func (s *pausingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	object, err := s.Store.Get(ctx, key, byteRange)
	if onPause := s.onPause; key == Key && onPause != nil {
		s.onPause = nil
		onPause()
	}
	return object, err
}

func TestReadThatSpansPauseReturnsNoRecreatedNumber(t *testing.T) {
	for _, name := range []string{"poll", "load", "start"} {
		t.Run(name, func(t *testing.T) {
			f, executor := newHistoryFixture(t), &tasktest.Executor{}
			known := f.getNewest()
			client := bucket.Client{Runtime: executor, Store: &pausingStore{f, func() {
				f.commit(1)
				f.runMaintenance()
				f.replace(GetNumberedKey(f.getNewest()), Encode(newNextMap(known, 2)))
				executor.Time += LateReplyDelay
			}}}
			var found Stored
			var err error
			switch name {
			case "poll":
				SpawnRead(executor, client, known,
					func(ctx context.Context) (Stored, error) { return LoadDescendant(ctx, client, known) },
					func(stored Stored, readErr error) { found, err = stored, readErr })
				executor.RunTasks()
			case "load":
				found, err = Load(t.Context(), client)
			default:
				found, err = LoadOrCreate(t.Context(), client, Identity{Incarnation: 3}, len(known.Shards))
			}
			f.requireSuccess(err)
			if found.Version != 2 || found.Controller != 1 {
				t.Errorf("found version %d with controller %v, expected 2 with 1", found.Version, found.Controller)
			}
		})
	}
}
