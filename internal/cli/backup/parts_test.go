package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const testPartCount = 3

// partCommand is Backup or Restore.
type partCommand func(*Transfer, context.Context) (Result, error)

func backUpOneGeneration(t *Transfer, ctx context.Context) (Result, error) { return t.Backup(ctx, 1) }

func restoreNewestGeneration(t *Transfer, ctx context.Context) (Result, error) {
	return t.Restore(ctx, time.Time{})
}

// partedRun starts the workers of one run.
type partedRun struct {
	command             partCommand
	id                  string
	source, destination bucket.Store
}

func (r partedRun) runPart(ctx context.Context, index int) (Result, error) {
	transfer := NewTransfer(r.source, r.destination)
	transfer.Part, transfer.runtime = Part{Index: index, Count: testPartCount, RunID: r.id}, sequentialRuntime{}
	return r.command(transfer, ctx)
}

func (r partedRun) runParts(t *testing.T, indexes ...int) (last Result) {
	t.Helper()
	for _, index := range indexes {
		var err error
		last, err = r.runPart(t.Context(), index)
		requireSuccess(t, err)
	}
	return last
}

// runPartWithPause calls whilePaused before the request to the destination that has the index pauseIndex.
func (r partedRun) runPartWithPause(
	ctx context.Context, index, pauseIndex int, whilePaused func(),
) (hasPaused bool, err error) {
	var mutex sync.Mutex
	r.destination = hookedStore{r.destination, func(string, string) {
		mutex.Lock()
		defer mutex.Unlock()
		if pauseIndex--; pauseIndex == -1 {
			whilePaused()
		}
	}}
	_, err = r.runPart(ctx, index)
	return pauseIndex < 0, err
}

func newNumberedCluster(t *testing.T, tableNumber uint64) bucket.Store {
	return newStoppedCluster(t, slices.Repeat([]shardContent{{tableNumber, "table", "log"}}, 4)...)
}

func expectBackupOf(t *testing.T, cluster, copied bucket.Store) {
	t.Helper()
	report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(report.Problems...))
	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	expectRestored(t, cluster, restored)
}

func expectNoObjects(t *testing.T, store bucket.Store, prefixes ...string) {
	t.Helper()
	for _, prefix := range prefixes {
		if objects, err := store.List(t.Context(), prefix); err != nil || len(objects) > 0 {
			t.Fatalf("%s holds %v, %v; expected nothing", prefix, objects, err)
		}
	}
}

func TestGenerationAndClusterExistOnlyAfterTheLastPart(t *testing.T) {
	old, current := newNumberedCluster(t, 1), newNumberedCluster(t, 2)
	copied, restored := addGeneration(t, old, memstore.New()), memstore.New()
	time.Sleep(time.Millisecond)
	run := partedRun{backUpOneGeneration, "a", current, copied}
	if missing := run.runParts(t, 2, 0, 2).MissingParts; !slices.Equal(missing, []int{1}) {
		t.Fatalf("the missing parts are %v, expected [1]", missing)
	}
	expectBackupOf(t, old, copied)
	run.runParts(t, 1)
	expectBackupOf(t, current, copied)
	expectNoObjects(t, copied, partsPrefix, "shards/0/tables/1-1", "shards/3/tables/1-1")
	_, err := run.runPart(t.Context(), 0)
	expectErrorText(t, err, "has ended")

	run = partedRun{restoreNewestGeneration, "a", copied, restored}
	if missing := run.runParts(t, 1, 1, 2).MissingParts; !slices.Equal(missing, []int{0}) {
		t.Fatalf("the missing parts are %v, expected [0]", missing)
	}
	_, err = clustermap.LoadOrCreate(t.Context(), newClient(restored), clustermap.Identity{Incarnation: 9}, 4)
	if err == nil {
		t.Fatal("a node starts on the unfinished restore")
	}
	// The workers of one run take one generation.
	addGeneration(t, newNumberedCluster(t, 3), copied)
	run.runParts(t, 0)
	expectRestored(t, current, restored)
	expectNoObjects(t, restored, partsPrefix, markerKey)
}

func TestWorkersThatStartTogetherFormOneRun(t *testing.T) {
	cluster := newNumberedCluster(t, 1)
	for range 30 {
		copied, restored := memstore.New(), memstore.New()
		for _, run := range []partedRun{
			{backUpOneGeneration, "a", cluster, copied}, {restoreNewestGeneration, "a", copied, restored},
		} {
			var workers sync.WaitGroup
			failures := make([]error, testPartCount)
			for index := range failures {
				workers.Go(func() { _, failures[index] = run.runPart(t.Context(), index) })
			}
			workers.Wait()
			requireSuccess(t, errors.Join(failures...))
		}
		expectRestored(t, cluster, restored)
	}
}

// At each of its requests, the first or the last worker is killed and repeated, or paused and replaced.
func TestBackupWorkerCanBeReplacedAtAnyRequest(t *testing.T) {
	clusters := []bucket.Store{newNumberedCluster(t, 1), newNumberedCluster(t, 2), newNumberedCluster(t, 3)}
	forEachReplacement(t, func(t *testing.T, replace func(partedRun, bucket.Store)) {
		copied := addGeneration(t, clusters[0], memstore.New())
		time.Sleep(time.Millisecond)
		// The source changes between a worker and its replacement.
		replace(partedRun{backUpOneGeneration, "a", clusters[1], copied}, clusters[2])
		for range 2 {
			report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
			requireSuccess(t, err)
			for _, problem := range report.Problems {
				expectErrorText(t, problem, "but has a copy")
			}
			c, err := loadCatalog(t.Context(), newClient(copied))
			if err != nil || len(c.generations) != 1 || slices.ContainsFunc(c.generations[0].snapshotRuns,
				func(runNumber uint64) bool { return runNumber != 2 }) {
				t.Fatalf("the catalog is %+v, %v; expected only the snapshots of run 2", c, err)
			}
			requireSuccess(t, copied.Delete(t.Context(), []string{catalogKey}))
		}
	})
}

func TestRestoreWorkerCanBeReplacedAtAnyRequest(t *testing.T) {
	cluster := newNumberedCluster(t, 1)
	copied := addGeneration(t, cluster, memstore.New())
	forEachReplacement(t, func(t *testing.T, replace func(partedRun, bucket.Store)) {
		restored := memstore.New()
		replace(partedRun{restoreNewestGeneration, "a", copied, restored}, copied)
		expectRestored(t, cluster, restored)
	})
}

// forEachReplacement gives check a function that completes a run, whose later workers read laterSource.
func forEachReplacement(t *testing.T, check func(_ *testing.T, replace func(run partedRun, laterSource bucket.Store))) {
	for _, test := range []struct{ isKilled, isLast bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		for pauseIndex, hasPaused := 0, true; hasPaused && !t.Failed(); pauseIndex++ {
			t.Run(fmt.Sprint(test, pauseIndex), func(t *testing.T) {
				check(t, func(run partedRun, laterSource bucket.Store) {
					remaining := []int{0, 1, 2}
					if test.isLast {
						run.runParts(t, 1, 2)
						remaining = remaining[:1]
					}
					later := run
					later.source = laterSource
					finish := sync.OnceFunc(func() {
						for _, index := range remaining {
							_, err := later.runPart(t.Context(), index)
							if isEnded := errors.Is(err, errRunEnded) || errors.Is(err, errHoldsCluster); !isEnded {
								requireSuccess(t, err)
							}
						}
					})
					ctx, whilePaused := context.WithCancel(t.Context())
					defer whilePaused()
					if !test.isKilled {
						whilePaused = finish
					}
					hasPaused, _ = run.runPartWithPause(ctx, 0, pauseIndex, whilePaused)
					finish()
				})
			})
		}
	}
}

// checkOverlappingRuns gives check two backups and then two restores, of which the second must become complete.
func checkOverlappingRuns(t *testing.T, check func(earlier, later partedRun)) {
	old, current := newNumberedCluster(t, 1), newNumberedCluster(t, 2)
	oldCopy, copied, restored := addGeneration(t, old, memstore.New()), memstore.New(), memstore.New()
	check(partedRun{backUpOneGeneration, "a", old, copied}, partedRun{backUpOneGeneration, "b", current, copied})
	check(partedRun{restoreNewestGeneration, "a", oldCopy, restored},
		partedRun{restoreNewestGeneration, "b", copied, restored})
	expectRestored(t, current, restored)
	expectNoObjects(t, copied, partsPrefix)
	expectNoObjects(t, restored, partsPrefix, runsPrefix)
}

func TestPartsOfDifferentRunsDoNotCombine(t *testing.T) {
	checkOverlappingRuns(t, func(earlier, later partedRun) {
		earlier.runParts(t, 0, 1)
		if missing := later.runParts(t, 2).MissingParts; !slices.Equal(missing, []int{0, 1}) {
			t.Fatalf("the missing parts are %v, expected [0 1]", missing)
		}
		later.runParts(t, 0, 1)
	})
}

// If it began its run again, the workers of both runs could all succeed, and neither run be complete.
func TestLateWorkerDoesNotSupersedeALaterRun(t *testing.T) {
	checkOverlappingRuns(t, func(earlier, later partedRun) {
		earlier.runParts(t, 0, 1)
		later.runParts(t, 0, 1)
		_, err := earlier.runPart(t.Context(), 2)
		expectErrorText(t, err, `a later run has followed the run "a"`)
		later.runParts(t, 2)
		if _, err := earlier.runPart(t.Context(), 2); err == nil {
			t.Fatal("the late worker succeeded after the later run had ended")
		}
	})
}

func TestWorkerOfASupersededRunFails(t *testing.T) {
	pair := newBackupPair(t)
	for _, run := range []partedRun{
		{backUpOneGeneration, "a", pair.clusters[0], memstore.New()},
		{restoreNewestGeneration, "a", pair.backups[0], memstore.New()},
	} {
		later := run
		later.id = "b"
		supersede := sync.OnceFunc(func() { later.runParts(t, 1) })
		run.destination = hookedStore{run.destination, func(_, key string) {
			if key == "shards/0/tables/1-1" {
				supersede()
			}
		}}
		_, err := run.runPart(t.Context(), 0)
		expectErrorText(t, err, "has begun, and continues this one")
	}
}

func TestWorkerWithOtherArgumentsIsRefused(t *testing.T) {
	pair, copied, restored := newBackupPair(t), memstore.New(), memstore.New()
	run := partedRun{backUpOneGeneration, "a", pair.clusters[0], copied}
	run.runParts(t, 0)
	run.command = func(t *Transfer, ctx context.Context) (Result, error) { return t.Backup(ctx, 2) }
	_, err := run.runPart(t.Context(), 1)
	expectErrorText(t, err, "--keep 1")

	run = partedRun{restoreNewestGeneration, "a", pair.backups[0], restored}
	run.runParts(t, 0)
	run.source = pair.backups[1]
	_, err = run.runPart(t.Context(), 1)
	expectErrorText(t, err, "another generation")
	run.source, run.command = pair.backups[0], func(t *Transfer, ctx context.Context) (Result, error) {
		t.Part.Count = 2
		return t.Restore(ctx, time.Time{})
	}
	_, err = run.runPart(t.Context(), 1)
	expectErrorText(t, err, "--part-count 3")
}

func TestShardThatOnePartSkipsIsSkippedInTheGeneration(t *testing.T) {
	cluster := newNumberedCluster(t, 1)
	replaceObject(t, cluster, "shards/0/manifest", []byte("damaged"))
	runWithFakeClock(t, func(t *testing.T) {
		run := partedRun{backUpOneGeneration, "a", cluster, memstore.New()}
		for index := range testPartCount {
			result, err := run.runPart(t.Context(), index)
			if index != 1 {
				expectErrorText(t, err, "shards/0/manifest")
			}
			if index == 2 && len(result.SkippedShards) != 1 {
				t.Errorf("the generation has skipped %v, expected shard 0", result.SkippedShards)
			}
		}
	})
}

func TestRepeatedPartAddsRepairedShardOrFails(t *testing.T) {
	const manifestKey = "shards/0/manifest"
	cluster := newNumberedCluster(t, 1)
	intact := getObject(t, cluster, manifestKey)
	runWithFakeClock(t, func(t *testing.T) {
		// The other parts end the run at each request of the repeat, and finally after it.
		for pauseIndex, hasPaused := 0, true; hasPaused; pauseIndex++ {
			run := partedRun{backUpOneGeneration, "a", cluster, memstore.New()}
			replaceObject(t, cluster, manifestKey, []byte("damaged"))
			_, err := run.runPart(t.Context(), 0)
			expectErrorText(t, err, manifestKey)
			replaceObject(t, cluster, manifestKey, intact)
			var lastErr error
			finish := sync.OnceFunc(func() {
				run.runParts(t, 1)
				_, lastErr = run.runPart(t.Context(), 2)
			})
			hasPaused, err = run.runPartWithPause(t.Context(), 0, pauseIndex, finish)
			finish()
			if (err == nil) != (lastErr == nil) || !hasPaused && err != nil {
				t.Fatalf("with a pause at request %d, the repeat gave %v, and part 2 %v", pauseIndex, err, lastErr)
			}
			if err == nil {
				expectBackupOf(t, cluster, run.destination)
			}
		}
	})
}

func TestPartsOfAVerificationCoverEachShardOnce(t *testing.T) {
	copied := addGeneration(t, newNumberedCluster(t, 1), memstore.New())
	for shard := range 4 {
		replaceObject(t, copied, fmt.Sprintf("shards/%d/tables/1-1", shard), nil)
	}
	var problems []error
	for index := range testPartCount {
		transfer := NewTransfer(copied, nil)
		transfer.Part = Part{Index: index, Count: testPartCount}
		report, err := transfer.Verify(t.Context(), nil)
		requireSuccess(t, err)
		problems = append(problems, report.Problems...)
	}
	if len(problems) != 4 {
		t.Fatalf("the problems are %v, expected 4", problems)
	}
	for shard, problem := range problems {
		expectErrorText(t, problem, fmt.Sprintf("shards/%d/", shard))
	}
}
