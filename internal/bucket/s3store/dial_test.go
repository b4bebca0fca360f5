package s3store

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

// Another store may have the earlier IP address, and would take the flushes.
func TestBucketIsNotDialedAtEarlierAddress(t *testing.T) {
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
	if err := sendWith(mockdns.NewFailingResolver()); !errors.As(err, new(*net.DNSError)) {
		t.Errorf("a request without a name server returned %v, expected an error of the look-up", err)
	}
}
