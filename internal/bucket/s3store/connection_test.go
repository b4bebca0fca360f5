package s3store_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/task"
)

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

// isSignedBy signs the request's signed headers again, and compares the results.
func isSignedBy(r *http.Request, credentials aws.Credentials) bool {
	authorization, signed := r.Header.Get("Authorization"), r.Clone(r.Context())
	for name := range signed.Header {
		if !strings.Contains(authorization, strings.ToLower(name)) {
			signed.Header.Del(name)
		}
	}
	signingTime, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
	err := v4.NewSigner().SignHTTP(r.Context(), credentials, signed,
		r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", signingTime)
	return err == nil && signed.Header.Get("Authorization") == authorization
}

func TestRejectedCredentialsAreReloadedFromTheirFile(t *testing.T) {
	for name, test := range map[string]struct {
		environmentKey, nextKeyID, code string
		status                          int
	}{
		"new key":                {"", "next", "InvalidAccessKeyId", http.StatusForbidden},
		"new secret":             {"", "first", "SignatureDoesNotMatch", http.StatusForbidden},
		"expired session":        {"", "next", "ExpiredToken", http.StatusBadRequest},
		"key in the environment": {"first", "next", "InvalidAccessKeyId", http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			path := isolateCredentials(t, test.environmentKey)
			var accepted atomic.Pointer[aws.Credentials]
			rotateKey := func(keyID, secret string) {
				accepted.Store(&aws.Credentials{AccessKeyID: keyID, SecretAccessKey: secret})
				writeFile(t, path, fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n",
					keyID, secret))
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", `"etag"`)
				if !isSignedBy(r, *accepted.Load()) {
					writeError(w, test.status, test.code)
				}
			}))
			defer server.Close()
			rotateKey("first", "first")
			store, err := s3store.Open(t.Context(), s3store.Config{
				URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: time.Minute,
			})
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 1}
			if err := client.Create(t.Context(), "before", []byte("data")); err != nil {
				t.Fatal(err)
			}
			rotateKey(test.nextKeyID, "next")
			if err := client.WithMaxAttempts(2).Create(t.Context(), "after", []byte("data")); err != nil ||
				store.GetCounts().Failed != 1 {
				t.Errorf("got %v and %+v, expected success after one rejection", err, store.GetCounts())
			}
		})
	}
}

// A NAT gateway that loses its state silences all open connections, but passes new ones.
func TestFlushAvoidsDeadConnections(t *testing.T) {
	const connectionCount = 32
	type connectionKey struct{}
	var acceptedCount, arrivedCount, deadCount, lostCount atomic.Int64
	allArrived := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"etag"`)
		if deadCount.Load() == 0 {
			if arrivedCount.Add(1) == connectionCount {
				close(allArrived)
			}
			<-allArrived
		} else if r.Context().Value(connectionKey{}).(int64) <= deadCount.Load() {
			lostCount.Add(1)
			<-r.Context().Done()
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, acceptedCount.Add(1))
	}
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.crt")
	writeFile(t, caFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	t.Setenv("AWS_CA_BUNDLE", caFile)
	store := servertest.OpenStore(t, s3store.Config{
		URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: time.Millisecond,
	})
	client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 3}
	put := func(priority bucket.Priority) {
		if err := client.Create(bucket.WithPriority(t.Context(), priority), "key", []byte("data")); err != nil {
			t.Error(err)
		}
	}
	var requests sync.WaitGroup
	for range connectionCount {
		requests.Go(func() { put(bucket.PriorityCheckpoint) })
	}
	requests.Wait()
	deadCount.Store(acceptedCount.Load())
	put(bucket.PriorityFlush)
	if lostCount.Load() > 1 {
		t.Errorf("the flush used %d dead connections, expected at most 1", lostCount.Load())
	}
}
