package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/task"
)

// maxAttempts ends the retries against a server that has exited.
const maxAttempts = 100

// TestContract holds every Store to the contract in store.go.
func TestContract(t *testing.T) {
	openStandIn := func(t *testing.T, server *servertest.Server) bucket.Store {
		return servertest.OpenStore(t, s3store.Config{URL: "s3://qshard/some/prefix", Endpoint: server.URL})
	}
	for name, open := range map[string]func(*testing.T) bucket.Store{
		"memstore": func(*testing.T) bucket.Store { return memstore.New() },
		"disk": func(t *testing.T) bucket.Store {
			return openStandIn(t, servertest.Start(t, bucketserver.Config{Directory: t.TempDir()}))
		},
		"memory": func(t *testing.T) bucket.Store {
			return openStandIn(t, servertest.Start(t, bucketserver.Config{InMemory: true}))
		},
		"spread":    func(t *testing.T) bucket.Store { return openStandIn(t, servertest.StartSpread(t, 3)) },
		"seaweedfs": openSeaweedFS, "external": openExternalStore,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := open(t)
			for name, check := range map[string]func(*testing.T, bucket.Store){
				"conditions": checkConditions, "racing writers": checkRacingWriters, "ranges": checkRanges,
				"sizes": checkSizes, "key names": checkKeyNames, "list and delete": checkListAndDelete,
			} {
				t.Run(name, func(t *testing.T) { check(t, store) })
			}
			if prober, ok := store.(*s3store.Store); ok {
				if err := prober.CheckRequirements(t.Context()); err != nil {
					t.Error(err)
				}
				expectKeys(t, store, "probe/", nil)
				t.Run("expiry", func(t *testing.T) { checkExpiry(t, prober) })
				t.Run("copies", func(t *testing.T) { checkCopies(t, prober) })
			}
		})
	}
}

func put(t *testing.T, store bucket.Store, key string, data []byte, expectedETag string) string {
	t.Helper()
	etag, err := store.Put(t.Context(), key, data, expectedETag)
	if err != nil || etag == "" {
		t.Fatalf("Put(%q) = %q, %v", key, etag, err)
	}
	return etag
}

func expectData(t *testing.T, store bucket.Store, key string, byteRange bucket.Range, expected []byte) bucket.Object {
	t.Helper()
	object, err := store.Get(t.Context(), key, byteRange)
	if err != nil || !bytes.Equal(object.Data, expected) {
		t.Fatalf("Get(%q, %+v) = %.40q (%d bytes), %v; expected %.40q (%d bytes)",
			key, byteRange, object.Data, len(object.Data), err, expected, len(expected))
	}
	return object
}

func expectKeys(t *testing.T, store bucket.Store, prefix string, expected []string) []bucket.ObjectInfo {
	t.Helper()
	objects, err := store.List(t.Context(), prefix)
	if err != nil || !slices.EqualFunc(objects, expected,
		func(object bucket.ObjectInfo, key string) bool { return object.Key == key }) {
		t.Fatalf("List(%q) = %.500s, %v; expected %.500s", prefix, fmt.Sprint(objects), err, fmt.Sprint(expected))
	}
	return objects
}

func checkConditions(t *testing.T, store bucket.Store) {
	const key = "conditions/key"
	expectRefusal := func(expectedETag string) {
		t.Helper()
		_, err := store.Put(t.Context(), key, []byte("refused"), expectedETag)
		if !errors.Is(err, bucket.ErrPreconditionFailed) {
			t.Fatalf("Put over ETag %q: %v, expected ErrPreconditionFailed", expectedETag, err)
		}
	}
	firstETag := put(t, store, key, []byte("first"), "")
	expectRefusal("")
	if object := expectData(t, store, key, bucket.Range{}, []byte("first")); object.ETag != firstETag {
		t.Errorf("Get returned ETag %s, expected %s", object.ETag, firstETag)
	}
	if listed := expectKeys(t, store, key, []string{key})[0]; listed.ETag != firstETag {
		t.Errorf("List returned ETag %s, expected %s", listed.ETag, firstETag)
	}
	secondETag := put(t, store, key, []byte("second"), firstETag)
	expectRefusal(firstETag)
	expectData(t, store, key, bucket.Range{}, []byte("second"))

	if err := store.Delete(t.Context(), []string{key}); err != nil {
		t.Fatal(err)
	}
	expectRefusal(secondETag)
	for _, byteRange := range []bucket.Range{{}, {Offset: 1, Length: 1}} {
		if _, err := store.Get(t.Context(), key, byteRange); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("Get(%+v) of a deleted key: %v, expected ErrNotFound", byteRange, err)
		}
	}
	if etag := put(t, store, key, []byte("first"), ""); etag != firstETag {
		t.Errorf("equal data has ETags %s and %s", firstETag, etag)
	}
}

func checkRacingWriters(t *testing.T, store bucket.Store) {
	const key, writerCount, roundCount = "race/key", 4, 4
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: maxAttempts}
	currentETag := ""
	for round := range roundCount {
		var writers sync.WaitGroup
		winners := make(chan bucket.Object, writerCount)
		for writer := range writerCount {
			writers.Go(func() {
				data := fmt.Appendf(nil, "round %d, writer %d", round, writer)
				etag, err := client.Swap(t.Context(), key, data, currentETag)
				if err == nil {
					winners <- bucket.Object{Data: data, ETag: etag}
				} else if _, isConflict := errors.AsType[*bucket.ConflictError](err); !isConflict {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		if len(winners) != 1 {
			t.Fatalf("round %d has %d winners, expected 1", round, len(winners))
		}
		winner := <-winners
		expectData(t, store, key, bucket.Range{}, winner.Data)
		currentETag = winner.ETag
	}
}

func checkRanges(t *testing.T, store bucket.Store) {
	put(t, store, "ranges/digits", []byte("0123456789"), "")
	put(t, store, "ranges/empty", nil, "")
	for byteRange, expected := range map[bucket.Range]string{
		{Offset: 0, Length: 1}: "0", {Offset: 3, Length: 4}: "3456", {Offset: 0, Length: 10}: "0123456789",
		{Offset: 9, Length: 5}: "9", {Offset: 10, Length: 1}: "",
		{Offset: 99, Length: 1}: "", {Offset: 2, Length: 0}: "",
		{Offset: 8, Length: math.MaxInt64}: "89",
	} {
		expectData(t, store, "ranges/digits", byteRange, []byte(expected))
		expectData(t, store, "ranges/empty", byteRange, nil)
	}
}

func checkSizes(t *testing.T, store bucket.Store) {
	random := rand.NewChaCha8([32]byte{})
	for _, sizeBytes := range []int{0, 1, 64<<10 - 1, 64 << 10, 128 << 10, 5<<20 + 3} {
		key, data := fmt.Sprint("sizes/", sizeBytes), make([]byte, sizeBytes)
		_, _ = random.Read(data)
		reusedBuffer := bytes.Clone(data)
		put(t, store, key, reusedBuffer, "")
		clear(reusedBuffer)
		clear(expectData(t, store, key, bucket.Range{}, data).Data)
		offset, length := sizeBytes/3, (sizeBytes+1)/2
		expectData(t, store, key, bucket.Range{
			Offset: int64(offset), Length: int64(length),
		}, data[offset:offset+length])
	}
}

func checkKeyNames(t *testing.T, store bucket.Store) {
	keys := []string{
		"names/ a", "names/%2F", "names/&<>'", "names/+", "names/?#=", "names/Z", "names/a", "names/é", "names/😀",
	}
	for _, key := range keys {
		put(t, store, key, []byte(key), "")
		expectData(t, store, key, bucket.Range{}, []byte(key))
	}
	for _, object := range expectKeys(t, store, "names/", keys) {
		if object.SizeBytes != int64(len(object.Key)) {
			t.Errorf("%q has SizeBytes %d, expected %d", object.Key, object.SizeBytes, len(object.Key))
		}
	}
	if err := store.Delete(t.Context(), keys); err != nil {
		t.Fatal(err)
	}
	expectKeys(t, store, "names/", nil)
}

func checkListAndDelete(t *testing.T, store bucket.Store) {
	keys := make([]string, 1100) // More than one page, and more than one batch.
	for index := range keys {
		keys[index] = fmt.Sprintf("list/%02d/%02d", index/100, index%100)
	}
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: maxAttempts}
	err := client.Runtime.RunParallel(t.Context(), len(keys), 8, func(ctx context.Context, index int) error {
		return client.Create(ctx, keys[index], []byte("x"))
	})
	if err != nil {
		t.Fatal(err)
	}
	put(t, store, "list0", nil, "")
	expectKeys(t, store, "list/", keys)
	expectKeys(t, store, "list/03/1", keys[310:320])
	expectKeys(t, store, "list/absent", nil)
	for _, batch := range [][]string{nil, append([]string{"list/absent"}, keys[1:]...)} {
		if err := store.Delete(t.Context(), batch); err != nil {
			t.Fatal(err)
		}
	}
	expectKeys(t, store, "list", []string{keys[0], "list0"})
}

func checkExpiry(t *testing.T, store *s3store.Store) {
	const key = "expiry/a key+with=symbols"
	putWithLifetime := func(lifetime time.Duration, data, expectedETag string) (string, error) {
		expiryMs := store.GetTimeMs() + lifetime.Milliseconds()
		ctx := bucket.WithExpiry(t.Context(), func(context.Context) (int64, error) { return expiryMs, nil })
		return store.Put(ctx, key, []byte(data), expectedETag)
	}
	// Without a body only the bucket can refuse the PUT.
	for _, data := range []string{"", "late"} {
		if _, err := putWithLifetime(-2*time.Second, data, ""); !errors.Is(err, bucket.ErrExpired) {
			t.Fatalf("an expired PUT of %q gave %v, expected ErrExpired", data, err)
		}
	}
	expectKeys(t, store, key, nil)
	etag, err := putWithLifetime(time.Minute, "first", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, expectedETag := range []string{"", bucket.UnmatchedETag} {
		_, err := putWithLifetime(time.Minute, "other", expectedETag)
		if !errors.Is(err, bucket.ErrPreconditionFailed) {
			t.Fatalf("a PUT with an expiry over ETag %q gave %v, expected ErrPreconditionFailed", expectedETag, err)
		}
	}
	if _, err := putWithLifetime(time.Minute, "second", etag); err != nil {
		t.Fatal(err)
	}
	expectData(t, store, key, bucket.Range{}, []byte("second"))
}
