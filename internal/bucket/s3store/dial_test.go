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

	"github.com/wuhollow/qshard/internal/testing/knownbug"
	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

func TestBucketIsRedialedWhileNameServersFail(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	var resolver atomic.Pointer[net.Resolver]
	client := newHTTPClient(&http.Transport{
		TLSClientConfig: new(tls.Config), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return (&net.Dialer{Resolver: resolver.Load()}).DialContext(ctx, network, address)
		},
	}, 4)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
		strings.Replace(server.URL, "127.0.0.1", "bucket.test.", 1), nil)
	if err != nil {
		t.Fatal(err)
	}
	sendWith := func(next *net.Resolver) error {
		resolver.Store(next)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	if err := sendWith(mockdns.NewResolver(0, 1)); err != nil {
		t.Fatal(err)
	}
	refusing := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	}}
	knownbug.ExpectFailure(t, "name-server-outage-stops-flushes", "lookup bucket.test", sendWith(refusing))
}
