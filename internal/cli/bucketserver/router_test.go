package bucketserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestConcurrentListingsShareUpstreamConnections(t *testing.T) {
	var mutex sync.Mutex
	remoteAddresses := map[string]bool{}
	slowUpstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		remoteAddresses[r.RemoteAddr] = true
		mutex.Unlock()
		time.Sleep(20 * time.Millisecond)
		_, _ = io.WriteString(w, "[]")
	}))
	defer slowUpstream.Close()
	r, err := newRouter([]string{slowUpstream.URL})
	if err != nil {
		t.Fatal(err)
	}
	var listings sync.WaitGroup
	for range 8 * maxCallsPerUpstream {
		listings.Go(func() {
			if _, err := r.listNames(t.Context(), listQuery{Limit: 1}); err != nil {
				t.Error(err)
			}
		})
	}
	listings.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	if len(remoteAddresses) > maxCallsPerUpstream {
		t.Errorf("the router opened %d connections, expected at most %d", len(remoteAddresses), maxCallsPerUpstream)
	}
}
