package s3store_test

import (
	"net/http"
	"testing"
	"time"
)

func TestBucketTimeFollowsDateOfLastResponse(t *testing.T) {
	dates := make(chan string, 1)
	store := openMock(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", <-dates)
		w.Header().Set("ETag", `"etag"`)
	})
	if timeMs := store.GetTimeMs(); timeMs != 0 {
		t.Errorf("the time is %d ms before any response, expected 0", timeMs)
	}
	late, early := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	startedAt := time.Now()
	for _, test := range []struct {
		date     string
		expected time.Time
	}{{late.Format(http.TimeFormat), late}, {early.Format(http.TimeFormat), early}, {"malformed", early}} {
		dates <- test.date
		if _, err := store.Put(t.Context(), "key", []byte("data"), ""); err != nil {
			t.Fatal(err)
		}
		actual := time.UnixMilli(store.GetTimeMs())
		if age := actual.Sub(test.expected); age < 0 || age > time.Since(startedAt) {
			t.Errorf("after the date %q the time is %v, expected %v", test.date, actual, test.expected)
		}
	}
}
