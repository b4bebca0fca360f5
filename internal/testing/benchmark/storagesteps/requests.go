package storagesteps

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

func countWrites(s bucketserver.Stats) int64 { return s.Put + s.List + s.Delete }

func countReads(s bucketserver.Stats) int64 { return s.Get + s.Head }

// countRequests returns the growth of the stand-in's counters during work, and its final sizes.
func (r *runner) countRequests(work func() error) (bucketserver.Stats, error) {
	before := r.GetBucketStats()
	err := work()
	s := r.GetBucketStats()
	s.Put, s.List, s.Delete = s.Put-before.Put, s.List-before.List, s.Delete-before.Delete
	s.Get, s.Head = s.Get-before.Get, s.Head-before.Head
	s.Throttled, s.BytesIn = s.Throttled-before.Throttled, s.BytesIn-before.BytesIn
	return s, err
}

// reportRequestRates runs work, and prints what it cost in the bucket.
func (r *runner) reportRequestRates(work func() error) error {
	startedAt := time.Now()
	s, err := r.countRequests(work)
	if seconds := time.Since(startedAt).Seconds(); err == nil {
		r.LogEvent("%.0f s; bucket: %.2f writes/s, %.2f reads/s, %d throttled, %.2f GB uploaded, %.2f GB in %d objects",
			seconds, float64(countWrites(s))/seconds, float64(countReads(s))/seconds, s.Throttled,
			float64(s.BytesIn)/1e9, float64(s.StoredBytes)/1e9, s.Objects)
	}
	return err
}

// fixGetLatency makes every GET take roundLatency, until HealLinksAndBucket.
func (r *runner) fixGetLatency() {
	r.ImpairBucket("a fixed GET latency", func(s *bucketserver.Settings) {
		s.GetLatencyMs = slices.Repeat([]float64{float64(roundLatency.Milliseconds())}, 2)
	})
}

// settle waits until the cluster has finished its background work.
func (r *runner) settle(ctx context.Context) error {
	// quietPeriod exceeds the delays before idle work, deletions and log trimming.
	const quietPeriod = 70 * time.Second
	return r.reportRequestRates(func() error {
		for lastRequestAt := time.Now(); time.Since(lastRequestAt) < quietPeriod; {
			s, err := r.countRequests(func() error { return sleep(ctx, time.Second) })
			if err != nil {
				return err
			}
			// The controller reads the map every few seconds.
			if countWrites(s) > 0 || countReads(s) > 1 {
				lastRequestAt = time.Now()
			}
		}
		return nil
	})
}

func (r *runner) measureIdle(ctx context.Context) error {
	return r.reportRequestRates(func() error { return sleep(ctx, r.Duration) })
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxOverloadConnectionCount}}

// sendRequest copies the body of a 200 reply to output. Any other status is an error.
func sendRequest(ctx context.Context, method, url string, header http.Header, body []byte, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is the error, and the message only explains it.
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(message))
	}
	_, err = io.Copy(output, response.Body)
	return err
}
