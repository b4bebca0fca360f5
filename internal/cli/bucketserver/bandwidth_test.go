package bucketserver_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

func TestConnectionBandwidthAddsToLatency(t *testing.T) {
	const minDuration = (50 + 100 - 5) * time.Millisecond
	data := strings.Repeat("0123456789", 100_000)
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		server.Configure(`{"connection_bytes_per_s": 10000000, "put_latency_ms": [50, 50], "get_latency_ms": [50, 50]}`)
		startTime := time.Now()
		server.Expect(200, "PUT", "/qshard/key", data)
		putTime := time.Now()
		if body := server.Expect(206, "GET", "/qshard/key", "", "Range", "bytes=3-").Body; body != data[3:] {
			t.Errorf("the GET returned %d bytes that differ from the %d expected", len(body), len(data)-3)
		}
		if put, get := putTime.Sub(startTime), time.Since(putTime); min(put, get) < minDuration {
			t.Errorf("the PUT took %v and the GET %v, expected at least %v each", put, get, minDuration)
		}
	})
}
