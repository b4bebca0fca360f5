package clustertest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
)

// IsTransientStatus reports whether a healthy cluster may answer with statusCode after a stall.
func IsTransientStatus(statusCode int) bool {
	return statusCode == http.StatusTooManyRequests ||
		statusCode == http.StatusServiceUnavailable || statusCode == http.StatusGatewayTimeout
}

// AcceptsIdempotencyKey is false for the requests that may refuse the header.
func AcceptsIdempotencyKey(method, target string) bool {
	return method != http.MethodPost || strings.Contains(target, "/writes")
}

// SendWithRetries repeats request while the connection fails or the status is transient. A write gets one
// Idempotency-Key for all attempts.
func SendWithRetries(
	t testing.TB, transport http.RoundTripper, request *http.Request,
) (statusCode int, header http.Header, body string) {
	t.Helper()
	if AcceptsIdempotencyKey(request.Method, request.URL.Path) {
		request.Header.Set("Idempotency-Key", client.NewRequestID().String())
	}
	WaitUntil(t, func() (err error) {
		attempt := request.Clone(request.Context())
		if request.GetBody != nil {
			attempt.Body, err = request.GetBody()
			if err != nil {
				return err
			}
		}
		response, err := transport.RoundTrip(attempt)
		if err != nil {
			return err
		}
		content, err := io.ReadAll(response.Body)
		statusCode, header, body = response.StatusCode, response.Header, string(content)
		if IsTransientStatus(statusCode) {
			err = fmt.Errorf("%s %s gave %d %s", request.Method, request.URL, statusCode, body)
			RecordRefusal(request.URL.Host, err.Error())
		}
		return errors.Join(err, response.Body.Close())
	})
	return statusCode, header, body
}
