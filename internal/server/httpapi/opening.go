package httpapi

import (
	"context"
	"net/http"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

var errStarting = record.Errorf(record.CodeUnavailable,
	"%s, and has yet to read the cluster map from the bucket; its log has any error", status.StartingMessagePrefix)

// RefuseUntilOpened makes a server that is not yet serving refuse all requests but /healthz, until open is called.
// A request of the API first waits for that within its timeout, because a proxy sends it as soon as the port is open.
func RefuseUntilOpened(httpServer *http.Server) (open func()) {
	starting, open := context.WithCancel(context.Background())
	s := httpServer.Handler.(*server)
	httpServer.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if starting.Err() == nil && strings.HasPrefix(r.URL.Path, "/v1/") {
			waitWithinTimeout(r, starting.Done())
		}
		if starting.Err() == nil && r.URL.Path != "/healthz" {
			s.replyWithError(s.newExchange(w, r), errStarting)
			return
		}
		s.ServeHTTP(w, r)
	})
	return open
}

func waitWithinTimeout(r *http.Request, done <-chan struct{}) {
	x := &exchange{request: r}
	if x.parseQuery(nil, false) != nil {
		return
	}
	defer x.stopTimeout()
	select {
	case <-done:
	case <-x.startTimeout().Done():
	}
}
