package s3store_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// A body of partCount parts takes 14 s, which exceeds the timeout for a stall.
const partCount, partBytes, partInterval = 140, 2 << 10, 100 * time.Millisecond

// openSlowMock has a small receive buffer, so that a body waits in the sender's socket as on a slow link.
func openSlowMock(t *testing.T, handler http.HandlerFunc) *s3store.Store {
	server := httptest.NewUnstartedServer(handler)
	socket, err := server.Listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		_ = socket.Control(func(fd uintptr) {
			err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4*partBytes)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	server.Start()
	t.Cleanup(server.Close)
	return servertest.OpenStore(t,
		s3store.Config{URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: time.Millisecond})
}

func TestGetOutlastsTheTimeoutWhileItReceivesData(t *testing.T) {
	t.Parallel()
	store := openSlowMock(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(partCount*partBytes))
		for range partCount {
			_, _ = w.Write(make([]byte, partBytes))
			w.(http.Flusher).Flush()
			time.Sleep(partInterval)
		}
	})
	ctx := bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint)
	if _, err := store.Get(ctx, "key", bucket.Range{}); err != nil {
		t.Error(err)
	}
}

func TestPutOutlastsTheTimeoutWhileItsSocketDrains(t *testing.T) {
	t.Parallel()
	store := openSlowMock(t, func(w http.ResponseWriter, r *http.Request) {
		for range partCount {
			_, _ = io.CopyN(io.Discard, r.Body, partBytes)
			time.Sleep(partInterval)
		}
		w.Header().Set("ETag", `"etag"`)
	})
	monitor := &bucket.UploadMonitor{MaxDuration: 6 * time.Second}
	ctx := bucket.WithUploadMonitor(bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint), monitor)
	if _, err := store.Put(ctx, "key", make([]byte, partCount*partBytes), ""); err != nil || !monitor.IsLate.Load() {
		t.Errorf("Put returned %v with IsLate %v, expected a late success", err, monitor.IsLate.Load())
	}
}

func TestCancelledPutStopsSending(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	socketErrors := make(chan error, 1)
	store := openSlowMock(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 1)
		connection, _, _ := w.(http.Hijacker).Hijack()
		defer connection.Close()
		cancel()
		// An empty write sends nothing, but reports a reset.
		err := connection.SetWriteDeadline(time.Now().Add(20 * time.Second))
		for ; err == nil; time.Sleep(time.Millisecond) {
			_, err = connection.Write(nil)
		}
		socketErrors <- err
	})
	_, _ = store.Put(bucket.WithPriority(ctx, bucket.PriorityCheckpoint), "key", make([]byte, partCount*partBytes), "")
	if err := <-socketErrors; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's connection ended with %v, expected a reset", err)
	}
}

func TestTricklingGetOfRecoveryIsOvertaken(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	store := openSlowMock(t, func(w http.ResponseWriter, r *http.Request) {
		isSlow := requestCount.Add(1) == 1
		w.Header().Set("Content-Length", fmt.Sprint(partCount*partBytes))
		w.Header().Set("ETag", fmt.Sprintf(`"%v"`, isSlow))
		for index := 0; index < partCount && r.Context().Err() == nil; index++ {
			_, _ = w.Write(make([]byte, partBytes))
			if w.(http.Flusher).Flush(); isSlow {
				time.Sleep(partInterval)
			}
		}
	})
	object, err := store.Get(bucket.WithPriority(t.Context(), bucket.PriorityRecovery), "key", bucket.Range{})
	if err != nil || !strings.Contains(object.ETag, "false") {
		t.Errorf("Get returned the ETag %s and %v, expected the reply on the fast connection", object.ETag, err)
	}
}

func TestProbeThatStaysBehindIsCancelled(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	probeErrors := make(chan error, 1)
	firstEnded := make(chan struct{})
	store := openSlowMock(t, func(w http.ResponseWriter, r *http.Request) {
		number := requestCount.Add(1)
		w.Header().Set("Content-Length", fmt.Sprint(partCount*partBytes))
		// The first probe starts at 2 s and has 0.4 s. The first attempt ends after 6 s.
		for index := 0; index < 60 && r.Context().Err() == nil; index++ {
			_, _ = w.Write(make([]byte, partBytes))
			w.(http.Flusher).Flush()
			time.Sleep(partInterval)
		}
		switch number {
		case 1:
			close(firstEnded)
			_, _ = w.Write(make([]byte, (partCount-60)*partBytes))
		case 2:
			select {
			case <-firstEnded:
				probeErrors <- errors.New("the probe shared the link until the first attempt had ended")
			default:
				probeErrors <- nil
			}
		}
	})
	_, err := store.Get(bucket.WithPriority(t.Context(), bucket.PriorityRecovery), "key", bucket.Range{})
	if err != nil || requestCount.Load() < 2 {
		t.Fatalf("Get returned %v after %d requests, expected a success and a probe", err, requestCount.Load())
	}
	if err := <-probeErrors; err != nil {
		t.Error(err)
	}
}
