package s3store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// storeFault changes a request, or the entries of a listing.
type storeFault struct {
	droppedHeader string
	changeEntries func([][]byte) [][]byte
}

var (
	entryPattern = regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)
	unordered    = storeFault{changeEntries: func(entries [][]byte) [][]byte {
		slices.Reverse(entries)
		return entries
	}}
)

// openFaultyStore returns a store that has fault while isFaulty is set.
func openFaultyStore(t *testing.T, fault storeFault, isFaulty *atomic.Bool) *s3store.Store {
	target, _ := url.Parse(servertest.Start(t, bucketserver.Config{InMemory: true}).URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	return openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if isFaulty.Load() {
			r.Header.Del(fault.droppedHeader)
		}
		if !isFaulty.Load() || fault.changeEntries == nil || !r.URL.Query().Has("list-type") {
			proxy.ServeHTTP(w, r)
			return
		}
		recorder := httptest.NewRecorder()
		proxy.ServeHTTP(recorder, r)
		entries := bytes.Join(fault.changeEntries(entryPattern.FindAll(recorder.Body.Bytes(), -1)), nil)
		_, _ = io.WriteString(w,
			"<ListBucketResult><IsTruncated>false</IsTruncated>"+string(entries)+"</ListBucketResult>")
	})
}

func TestCheckRequirementsRefusesWrongListings(t *testing.T) {
	var isFaulty atomic.Bool
	isFaulty.Store(true)
	for expectedText, fault := range map[string]storeFault{
		"out of order":      unordered,
		"does not list key": {changeEntries: func(entries [][]byte) [][]byte { return entries[1:] }},
	} {
		expectTransient(t, openFaultyStore(t, fault, &isFaulty).CheckRequirements(t.Context()), expectedText)
	}
}

func TestViolationLastsWhileStoreBreaksRequirement(t *testing.T) {
	for expectedText, fault := range map[string]storeFault{
		"accepted a PUT with an If-Match":                         {droppedHeader: "If-Match"},
		"accepted a PUT with If-None-Match: * on an existing key": {droppedHeader: "If-None-Match"},
		"out of order": unordered,
	} {
		t.Run(expectedText, func(t *testing.T) {
			var isFaulty atomic.Bool
			store := openFaultyStore(t, fault, &isFaulty)
			go store.WatchRequirements(t.Context(), time.Millisecond)
			// useStore sends only requests whose conditions hold, and returns the first violation.
			useStore := func(duration time.Duration) error {
				for deadline := time.Now().Add(duration); store.GetViolation() == nil && time.Now().Before(deadline); {
					if _, err := store.Put(t.Context(), "data/"+rand.Text(), []byte("value"), ""); err != nil {
						t.Fatal(err)
					}
					_, _ = store.List(t.Context(), "data/") // The violation has its error.
				}
				return store.GetViolation()
			}
			if violation := useStore(100 * time.Millisecond); violation != nil {
				t.Fatalf("a correct store has the violation %v", violation)
			}
			isFaulty.Store(true)
			expectTransient(t, useStore(30*time.Second), expectedText)
			time.Sleep(100 * time.Millisecond)
			if store.GetViolation() == nil {
				t.Fatal("the violation ended before the fault")
			}
			isFaulty.Store(false)
			for deadline := time.Now().Add(30 * time.Second); store.GetViolation() != nil; {
				time.Sleep(time.Millisecond)
				if time.Now().After(deadline) {
					t.Fatalf("the repaired store still has the violation %v", store.GetViolation())
				}
			}
		})
	}
}

// The store enforces the conditions of every probe, and ignores that of one PUT in between.
func TestIgnoredConditionBetweenProbesOverwritesNothing(t *testing.T) {
	var isFaulty atomic.Bool
	store := openFaultyStore(t, storeFault{droppedHeader: "If-None-Match"}, &isFaulty)
	if _, err := store.Put(t.Context(), "data", []byte("newer"), ""); err != nil {
		t.Fatal(err)
	}
	isFaulty.Store(true)
	_, putErr := store.Put(t.Context(), "data", []byte("stale"), "")
	isFaulty.Store(false)
	var err error
	if putErr == nil && store.CheckRequirements(t.Context()) == nil && store.GetViolation() == nil {
		err = errors.New("the stale PUT has succeeded unnoticed")
	}
	knownbug.ExpectFailure(t, "store-ignores-conditions", "has succeeded unnoticed", err)
}

func TestWatchRequirementsSendsNothingWhileIdle(t *testing.T) {
	store := openFaultyStore(t, storeFault{}, new(atomic.Bool))
	go store.WatchRequirements(t.Context(), time.Millisecond)
	time.Sleep(100 * time.Millisecond)
	if counts := store.GetCounts(); counts != (s3store.Counts{}) {
		t.Errorf("the counts are %+v, expected no request", counts)
	}
}

// A start would otherwise wait for the hedged attempt, which a slow store answers seconds later.
func TestFirstRefusalOfProbeEndsItsHedgedAttempt(t *testing.T) {
	var attemptCount atomic.Int32
	isHedged := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if attemptCount.Add(1) == 1 {
			<-isHedged
			writeError(w, http.StatusPreconditionFailed, "PreconditionFailed")
			return
		}
		close(isHedged)
		select {
		case <-r.Context().Done():
		case <-time.After(700 * time.Millisecond):
			w.Header().Set("ETag", `"accepted"`)
		}
	}))
	t.Cleanup(server.Close)
	store := servertest.OpenStore(t, s3store.Config{
		URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: time.Second,
	})
	if !store.RefusesDuplicateCreation(t.Context()) {
		t.Error("the PUT has waited for its second attempt")
	}
}
