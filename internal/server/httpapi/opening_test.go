package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/server/security"
)

func TestRequestToStartingNodeWaitsWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, err := security.NewGuard("", false)
		if err != nil {
			t.Fatal(err)
		}
		server := NewServer(Config{Guard: guard, MemoryLimitBytes: 1 << 30})
		time.AfterFunc(3*time.Second, RefuseUntilOpened(server))
		for _, test := range []struct {
			path           string
			expectedStatus int
		}{
			{"/healthz", http.StatusOK},
			{"/readyz/node", http.StatusServiceUnavailable},
			{"/v1/discovery?timeout=1s", http.StatusServiceUnavailable},
			{"/v1/discovery", http.StatusOK},
		} {
			recorder := httptest.NewRecorder()
			server.Handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost"+test.path, nil))
			if recorder.Code != test.expectedStatus {
				t.Errorf("%s gave %d %s, expected %d", test.path, recorder.Code, recorder.Body, test.expectedStatus)
			}
		}
	})
}
