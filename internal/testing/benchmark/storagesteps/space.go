package storagesteps

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/testing/compressed"
)

// measureChurn writes the data set four times, and then deletes half of its records and a quarter
// of its accounts. It expects an empty cluster, and compares the bucket with the live values.
func (r *runner) measureChurn(ctx context.Context) error {
	liveCount := r.Accounts * r.Records
	reportSpace := func(phase string) error {
		if err := r.settle(ctx); err != nil {
			return err
		}
		stats := r.GetBucketStats()
		liveBytes := float64(liveCount * r.ValueSize)
		r.LogEvent("after %s: the bucket holds %.3f times the %.3f GB of live values",
			phase, float64(stats.StoredBytes)/liveBytes, liveBytes/1e9)
		return nil
	}
	for range 4 {
		if err := r.fill(ctx); err != nil {
			return err
		}
	}
	if err := reportSpace("overwrites"); err != nil {
		return err
	}
	deletedRecordCount, deletedAccountCount := r.Records/2, r.Accounts/4
	_, err := runCalls(ctx, r.Accounts, r.Rate, func(ctx context.Context, index int) error {
		write := client.Write{Account: getAccount(index), DeleteAccount: index < deletedAccountCount}
		for recordIndex := 0; recordIndex < deletedRecordCount && !write.DeleteAccount; recordIndex++ {
			write.Operations = append(write.Operations, client.Operation{
				Collection: collection, Key: getKey(recordIndex), Delete: true,
			})
		}
		_, err := r.Client.Write(ctx, write)
		return err
	})
	if err != nil {
		return err
	}
	liveCount = (r.Accounts - deletedAccountCount) * (r.Records - deletedRecordCount)
	return reportSpace("deletes")
}

// measureErasure puts a marker into an account's name, keys and values, in tables and in the log.
// It deletes the account, and searches the whole bucket until the marker is gone.
func (r *runner) measureErasure(ctx context.Context) error {
	marker := rand.Text()
	account := "did:web:" + marker
	writeMarkers := func() error {
		_, err := runCalls(ctx, 100, r.Rate, func(ctx context.Context, _ int) error {
			_, err := r.Client.Put(ctx, account, collection, marker+rand.Text(), bytes.Repeat([]byte(marker), 40))
			return err
		})
		return err
	}
	if err := errors.Join(writeMarkers(), r.settle(ctx), writeMarkers(), sleep(ctx, 5*time.Second)); err != nil {
		return err
	}
	store, err := r.openBucket(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	count, err := countObjectsWith(ctx, store, []byte(marker))
	if err != nil || count < 2 {
		return errors.Join(fmt.Errorf("%d objects hold the marker before the deletion, expected a table and a segment",
			count), err)
	}
	r.LogEvent("%d objects hold the marker", count)
	if _, err := r.Client.DeleteAccount(ctx, account); err != nil {
		return err
	}
	for deletedAt := time.Now(); count > 0 && err == nil; err = errors.Join(err, sleep(ctx, 10*time.Second)) {
		count, err = countObjectsWith(ctx, store, []byte(marker))
		r.LogEvent("%d objects hold the marker %.0f s after the deletion", count, time.Since(deletedAt).Seconds())
	}
	return err
}

func (r *runner) openBucket(ctx context.Context) (*s3store.Store, error) {
	return s3store.Open(ctx, s3store.Config{
		URL: devcluster.DefaultBucketURL, Endpoint: r.Processes.Bucket.URL, AccessKeyID: "qshard",
		SecretAccessKey: "qshard",
	})
}

// countObjectsWith also counts an object that is replaced during the search, since its replacement is not listed.
func countObjectsWith(ctx context.Context, store bucket.Store, marker []byte) (int64, error) {
	const searchRate = 500
	objects, err := store.List(ctx, "")
	if err != nil {
		return 0, err
	}
	var count atomic.Int64
	_, err = runCalls(ctx, len(objects), searchRate, func(ctx context.Context, index int) error {
		object, err := store.Get(ctx, objects[index].Key, bucket.Range{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if err != nil || containsMarker(object.Data, marker) {
			count.Add(1)
		}
		return nil
	})
	return count.Load(), err
}

// containsMarker searches data and every compressed frame in it, without knowing the object's format.
func containsMarker(data, marker []byte) bool {
	for part := range compressed.Expand(data) {
		if bytes.Contains(part, marker) {
			return true
		}
	}
	return bytes.Contains(data, marker)
}
