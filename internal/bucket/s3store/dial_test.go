package s3store

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

func TestBucketIsRedialedWhileNameServersFail(t *testing.T) {
	refusing := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	}}
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	var resolver atomic.Pointer[net.Resolver]
	client := newHTTPClient(&http.Transport{
		TLSClientConfig: new(tls.Config), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return (&net.Dialer{Resolver: resolver.Load()}).DialContext(ctx, network, address)
		},
	}, 4)
	client.Timeout = 5 * time.Second
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
		strings.Replace(server.URL, "127.0.0.1", "bucket.test.", 1), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		name        string
		resolver    *net.Resolver
		isReachable bool
	}{
		{"answers", mockdns.NewResolver(0, 1), true},
		{"is silent", mockdns.NewResolver(2*client.Timeout, 0), true},
		{"refuses", refusing, true},
		{"has removed the name", mockdns.NewResolver(0, 0), false},
		{"refuses after the removal", refusing, false},
	} {
		resolver.Store(step.resolver)
		response, err := client.Do(request)
		if err == nil {
			_ = response.Body.Close()
		}
		if (err == nil) != step.isReachable {
			t.Errorf("the name server %s: got the error %v, expected isReachable=%t", step.name, err, step.isReachable)
		}
	}
}
