package s3store

import (
	"net/http"
	"sync/atomic"
	"time"
)

// bucketClock follows the Date header of the bucket's responses.
type bucketClock struct{ last atomic.Pointer[dateReading] }

type dateReading struct{ date, receivedAt time.Time }

func (c *bucketClock) recordResponse(response *http.Response) {
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.last.Store(&dateReading{date, time.Now()})
	}
}

// GetTimeMs returns a lower bound of the Unix time on the bucket's clock, or 0 until a response has had a date.
// A date has whole seconds, so the bound lags by up to a second and the last response's latency.
func (s *Store) GetTimeMs() int64 {
	last := s.httpClient.clock.last.Load()
	if last == nil {
		return 0
	}
	return last.date.Add(time.Since(last.receivedAt)).UnixMilli()
}
