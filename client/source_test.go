package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/wuhollow/qshard/client"
)

func TestStopCheckTellsStartingSourceFromEndedOne(t *testing.T) {
	// The first is the reply of a node of cluster version 5, and the second that of a load balancer.
	for body, expected := range map[string]error{
		`{"code":"unavailable","message":"this node is starting, and has no map"}`: client.ErrConditionFailed,
		"no healthy upstream": client.ErrUnavailable,
	} {
		runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
			server := &httptest.Server{Listener: network.listen(),
				Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					http.Error(w, body, http.StatusServiceUnavailable)
				})}}
			server.Start()
			defer server.Close()
			link := client.SourceLink{Client: network.newClient(t, client.Options{Endpoints: []string{server.URL}})}
			_, err := link.CheckStop(t.Context())
			expectError(t, err, expected)
		})
	}
}
