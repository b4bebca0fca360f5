package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// expiringStore signs each PUT, and refuses it if it has expired when it reaches the inner store.
type expiringStore struct {
	bucket.Store
	afterSigning func()
}

func (s expiringStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	expiryMs, err := bucket.GetExpiry(ctx)
	if err != nil {
		return "", err
	}
	if s.afterSigning(); expiryMs != 0 && time.Now().UnixMilli() >= expiryMs {
		return "", bucket.ErrExpired
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

// runWithLongPause pauses part 0 of a restore for one lifetime of a PUT, before the request with the index pauseIndex
// or after the signature of a PUT. It calls whilePaused first.
func runWithLongPause(run partedRun, pauseIndex int, whilePaused func()) (hasPaused bool, err error) {
	maybePause := func() {
		if pauseIndex--; pauseIndex == -1 {
			whilePaused()
			time.Sleep(erasure.SelectPutLifetime(0))
		}
	}
	run.command = func(transfer *Transfer, ctx context.Context) (Result, error) {
		transfer.GetDestinationTimeMs = func() int64 { return time.Now().UnixMilli() }
		return restoreNewestGeneration(transfer, ctx)
	}
	hook := func(string, string) { maybePause() }
	run.source = hookedStore{run.source, hook}
	run.destination = hookedStore{expiringStore{run.destination, maybePause}, hook}
	_, err = run.runPart(context.Background(), 0)
	return pauseIndex < 0, err
}

func TestPausedRestoreWorkerStoresNoDataInRunningCluster(t *testing.T) {
	copied := addGeneration(t, newNumberedCluster(t, 1), memstore.New())
	runWithFakeClock(t, func(t *testing.T) {
		for pauseIndex, hasPaused := 0, true; hasPaused; pauseIndex++ {
			run := partedRun{restoreNewestGeneration, "a", copied, memstore.New()}
			listDataKeys := func() (keys []string) {
				objects, err := run.destination.List(t.Context(), "")
				requireSuccess(t, err)
				for _, object := range objects {
					isData := strings.HasPrefix(object.Key, logstream.KeyPrefix) ||
						strings.HasPrefix(object.Key, "shards/") && object.Key != markerKey
					if isData {
						keys = append(keys, object.Key)
					}
				}
				return keys
			}
			hasPaused, _ = runWithLongPause(run, pauseIndex, func() {
				run.runParts(t, 0, 1, 2)
				// As an erasure would.
				requireSuccess(t, run.destination.Delete(t.Context(), listDataKeys()))
			})
			if keys := listDataKeys(); hasPaused && len(keys) > 0 {
				t.Fatalf("after a pause at step %d, the worker has stored %v", pauseIndex, keys)
			}
		}
	})
}

func TestRestoreRenewsPermitThatPauseHasEnded(t *testing.T) {
	cluster := newNumberedCluster(t, 1)
	copied := addGeneration(t, cluster, memstore.New())
	runWithFakeClock(t, func(t *testing.T) {
		for pauseIndex, hasPaused := 0, true; hasPaused; pauseIndex++ {
			run := partedRun{restoreNewestGeneration, "a", copied, memstore.New()}
			var err error
			if hasPaused, err = runWithLongPause(run, pauseIndex, func() {}); err != nil {
				t.Fatalf("after a pause at step %d: %v", pauseIndex, err)
			}
			run.runParts(t, 1, 2)
			expectRestored(t, cluster, run.destination)
		}
	})
}
