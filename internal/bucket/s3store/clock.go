package s3store

import (
	"net/http"
	"sync/atomic"
	"time"
)

// maxRefusalAge bounds the error of a reading that only this machine's clock advances.
const maxRefusalAge = time.Hour

// bucketClock follows the Date header of the bucket's responses. A proxy can replace that with an earlier time, so
// the last refusal of an expired PUT is a second lower bound. Without it, each renewed PUT would be expired again.
type bucketClock struct{ last, refusal atomic.Pointer[dateReading] }

type dateReading struct{ date, receivedAt time.Time }

func (r *dateReading) getTimeMs() int64 {
	if r == nil {
		return 0
	}
	return r.date.Add(time.Since(r.receivedAt)).UnixMilli()
}

// recordRefusal follows the bucket's statement that expiryMs has passed. A signature has whole seconds.
func (c *bucketClock) recordRefusal(expiryMs int64) {
	c.refusal.Store(&dateReading{time.Unix(expiryMs/1000, 0), time.Now()})
}

func (c *bucketClock) recordResponse(response *http.Response) {
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.last.Store(&dateReading{date, time.Now()})
	}
}

// GetTimeMs returns a lower bound of the Unix time on the bucket's clock, or 0 until a response has had a date.
// A date has whole seconds, so the bound lags by up to a second and the last response's latency.
func (s *Store) GetTimeMs() int64 {
	clock := &s.httpClient.clock
	timeMs := clock.last.Load().getTimeMs()
	if refusal := clock.refusal.Load(); refusal != nil && time.Since(refusal.receivedAt) < maxRefusalAge {
		return max(timeMs, refusal.getTimeMs())
	}
	return timeMs
}
