package storagesteps

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
)

// erasedAccount sorts before the data set's accounts, so a merge copies it to its output first.
const erasedAccount = "did:plc:0"

// measureMergeFaults must follow fill on one shard. It overwrites enough to start a merge of all
// runs, and then deletes an account and kills the owner.
func (r *runner) measureMergeFaults(ctx context.Context) error {
	store, err := r.openBucket(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	watcher := &mergeWatcher{client: bucket.Client{Store: store, Runtime: task.Goroutines{}}}
	markers, err := r.overwriteRecords(ctx, r.Records/5)
	if err != nil {
		return err
	}
	if err := watcher.waitUntil(ctx, func() bool { return watcher.outputBytes > 0 }); err != nil {
		return err
	}
	paths, err := r.findFilesWith(ctx, markers)
	if err != nil || len(paths) == 0 {
		return errors.Join(errors.New("no file holds the account before its deletion"), err)
	}
	deletedAt := time.Now()
	deletion, err := r.Client.DeleteAccount(ctx, erasedAccount)
	if err := errors.Join(err, watcher.update(ctx)); err != nil {
		return err
	}
	r.LogEvent("%d files hold the deleted account; %v", len(paths), watcher)
	if err := errors.Join(r.measureFailoverReads(ctx), watcher.update(ctx)); err != nil {
		return err
	}
	r.LogEvent("after the failover and the owner's return, %v", watcher)
	for isErased := false; !isErased; {
		// A shard without writes would erase at once.
		isErased, err = r.Client.IsErased(ctx, erasedAccount, deletion)
		if err := errors.Join(err, r.writeProbe(ctx, getAccount(0)), watcher.update(ctx)); err != nil {
			return err
		}
	}
	r.LogEvent("IsErased is true %.0f s after the deletion; %v", time.Since(deletedAt).Seconds(), watcher)
	paths, err = r.findFilesWith(ctx, markers)
	if err != nil || len(paths) > 0 {
		return errors.Join(fmt.Errorf("the files %v still hold the account", paths), err)
	}
	r.LogEvent("no object or cache file holds the account %.0f s after the deletion", time.Since(deletedAt).Seconds())
	return errors.Join(
		r.reportCalls(ctx, "cold list", sampleCount, coldReadRate, func(ctx context.Context, _ int) error {
			return r.listNewestRecords(ctx, getAccount(rand.N(r.Accounts)))
		}),
		r.reportRequestRates(func() error {
			return watcher.waitUntil(ctx, func() bool { return watcher.inputBytes == 0 })
		}))
}

// overwriteRecords writes each account's first recordCount records again. It gives erasedAccount some of
// them, whose values it returns.
func (r *runner) overwriteRecords(ctx context.Context, recordCount int) (markers [][]byte, err error) {
	const markerCount = 4
	for index := 0; index < recordCount && err == nil; index++ {
		put := func(ctx context.Context, account string) error {
			_, err := r.Client.Put(ctx, account, collection, getKey(index), r.getValue(account, getKey(index)))
			return err
		}
		_, err = runCalls(ctx, r.Accounts, r.Rate, func(ctx context.Context, accountIndex int) error {
			return put(ctx, getAccount(accountIndex))
		})
		if len(markers) <= index*markerCount/recordCount {
			markers, err = append(markers, r.getValue(erasedAccount, getKey(index))), errors.Join(err,
				put(ctx, erasedAccount))
		}
	}
	return markers, err
}

// findFilesWith searches the bucket and the disk caches for incompressible markers.
func (r *runner) findFilesWith(ctx context.Context, markers [][]byte) (paths []string, err error) {
	const parallelism = 8
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelism)
	err = filepath.WalkDir(r.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		group.Go(func() error {
			data, err := os.ReadFile(path)
			if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(data, marker) }) {
				mutex.Lock()
				defer mutex.Unlock()
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		return ctx.Err()
	})
	err = errors.Join(err, group.Wait())
	return paths, err
}

// mergeWatcher follows a merge of over half of shard 0. Its sizes are 0 without one.
type mergeWatcher struct {
	client                  bucket.Client
	inputBytes, outputBytes int64
}

func (w *mergeWatcher) update(ctx context.Context) error {
	m, err := manifest.Load(ctx, w.client, 0)
	if err != nil {
		return err
	}
	w.inputBytes, w.outputBytes = 0, 0
	for _, merge := range m.Merges {
		inputBytes := slices.Concat(m.Runs[merge.Start:merge.End]...).SizeBytes()
		if 2*inputBytes > slices.Concat(m.Runs...).SizeBytes() {
			w.inputBytes, w.outputBytes = inputBytes, merge.Output.Main.SizeBytes()
		}
	}
	return nil
}

func (w *mergeWatcher) waitUntil(ctx context.Context, isDone func() bool) (err error) {
	for err == nil && !isDone() {
		err = w.update(ctx)
	}
	return err
}

func (w *mergeWatcher) String() string {
	return fmt.Sprintf("the merge has committed %.2f GB from %.2f GB of input",
		float64(w.outputBytes)/1e9, float64(w.inputBytes)/1e9)
}
