package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/task"
)

var errTransient = errors.New("transient failure")

// instantRuntime retries without delay.
type instantRuntime struct{ task.Goroutines }

func (instantRuntime) Sleep(ctx context.Context, _ time.Duration) error { return ctx.Err() }

// scriptedStore applies one step of its script to each PUT and GET, and then behaves normally.
type scriptedStore struct {
	*memstore.Store
	script []string
	// latePut is the PUT of the step "delayed", which the step "lands" applies.
	latePut func()
}

func (s *scriptedStore) takeStep() (step string) {
	if len(s.script) > 0 {
		step, s.script = s.script[0], s.script[1:]
	}
	return step
}

func (s *scriptedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if s.takeStep() == "fails" {
		return bucket.Object{}, errTransient
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (s *scriptedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	apply := func() { _, _ = s.Store.Put(ctx, key, data, expectedETag) }
	switch s.takeStep() {
	case "fails":
		return "", errTransient
	case "lost":
		apply()
		return "", errTransient
	case "delayed":
		s.latePut = apply
		return "", errTransient
	case "lands":
		s.latePut()
	case "replaced":
		current, _ := s.Store.Get(ctx, key, bucket.Range{})
		_, _ = s.Store.Put(ctx, key, []byte("other"), current.ETag)
	case "deleted":
		_ = s.Delete(ctx, []string{key})
	case "refused":
		return "", bucket.ErrPreconditionFailed
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestSwapResolvesUnknownOutcomes(t *testing.T) {
	for script, expectedData := range map[string]string{
		"ok":            "mine",
		"fails fails":   "mine",
		"lost":          "mine",
		"lost ok fails": "mine", // The read-back fails once.
		"delayed lands": "mine",
		"refused":       "mine", // The object that failed the condition is gone before the read-back.
		"replaced":      "other",
		"lost replaced": "other",
		"lost deleted":  "",
	} {
		for _, isCreate := range []bool{false, true} {
			if isCreate && expectedData == "" {
				continue // The retry creates the object again.
			}
			t.Run(fmt.Sprintf("%s, isCreate=%v", script, isCreate), func(t *testing.T) {
				store, expectedETag := &scriptedStore{Store: memstore.New(), script: strings.Fields(script)}, ""
				if !isCreate {
					expectedETag = put(t, store.Store, "key", []byte("initial"), "")
				}
				etag, err := bucket.Client{Store: store, Runtime: instantRuntime{}}.Swap(t.Context(),
					"key", []byte("mine"), expectedETag)
				current, _ := store.Store.Get(t.Context(), "key", bucket.Range{})
				conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
				switch {
				case string(current.Data) != expectedData:
					t.Errorf("the object is %q, expected %q", current.Data, expectedData)
				case expectedData == "mine" && (err != nil || etag != current.ETag):
					t.Errorf("Swap = %q, %v; expected ETag %q", etag, err, current.ETag)
				case expectedData != "mine" && (!isConflict || string(conflict.Current.Data) != expectedData):
					t.Errorf("Swap: %v, expected a conflict with %q", err, expectedData)
				}
			})
		}
	}
}

func TestSwapReportsNoConflictWhileTheOutcomeIsUnknown(t *testing.T) {
	store := &scriptedStore{Store: memstore.New(), script: strings.Fields("lost ok fails")}
	err := bucket.Client{
		Store: store, Runtime: instantRuntime{}, MaxAttempts: 2,
	}.Create(t.Context(), "key", []byte("mine"))
	if !errors.Is(err, errTransient) {
		t.Errorf("Create: %v, expected the transient error", err)
	}
}

func TestClientStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	store := &scriptedStore{Store: memstore.New(), script: slices.Repeat([]string{"fails"}, 2)}
	_, err := (bucket.Client{Store: store, Runtime: instantRuntime{}}).Get(ctx, "key", bucket.Range{})
	if err == nil || len(store.script) != 1 {
		t.Errorf("Get: %v after %d attempts, expected an error after 1", err, 2-len(store.script))
	}
}

// TestClientSurvivesEveryFault checks that a chain of swaps, its reads, a listing and a delete all
// give exact results through the real client and the stand-in.
func TestClientSurvivesEveryFault(t *testing.T) {
	for name, server := range map[string]*servertest.Server{
		"disk":   servertest.Start(t, bucketserver.Config{Directory: t.TempDir()}),
		"spread": servertest.StartSpread(t, 2),
	} {
		server.Configure(
			`{"put_error_ratio": 0.1, "put_lost_response_ratio": 0.2, "put_conflict_ratio": 0.1, "put_late_ratio": 0.1,
			"put_late_delay_ms": [0, 5], "get_error_ratio": 0.2, "get_truncated_ratio": 0.2,
			"delete_key_error_ratio": 0.3, "list_page_limit": 30}`)
		client := bucket.Client{Store: server.OpenStore("n0"), Runtime: instantRuntime{}}
		var keys []string
		etag := ""
		for version := range 100 {
			data := []byte(strings.Repeat(fmt.Sprint(version, ","), version*1000+1))
			keys = append(keys, fmt.Sprintf("keys/%03d", version))
			var err error
			etag, err = client.Swap(t.Context(), "counter", data, etag)
			if err != nil {
				t.Fatalf("%s: Swap: %v", name, err)
			}
			if object, err := client.Get(t.Context(), "counter", bucket.Range{}); err != nil ||
				!slices.Equal(object.Data, data) || object.ETag != etag {
				t.Fatalf("%s: Get returned %d bytes, %v; expected version %d", name, len(object.Data), err, version)
			}
			if err := client.Create(t.Context(), keys[version], nil); err != nil {
				t.Fatalf("%s: Create: %v", name, err)
			}
		}
		if objects, err := client.List(t.Context(), "keys/"); err != nil || len(objects) != len(keys) {
			t.Fatalf("%s: List returned %d objects, %v; expected %d", name, len(objects), err, len(keys))
		}
		// A late PUT would create its key again, so only the older keys are deleted and checked.
		if err := client.Delete(t.Context(), keys[:50]); err != nil {
			t.Fatalf("%s: Delete: %v", name, err)
		}
		if stats := server.GetStats(); stats.Objects != 51 || stats.PreconditionFailed == 0 {
			t.Errorf("%s: stats are %+v, expected 51 objects and some failed conditions", name, stats)
		}
	}
}
