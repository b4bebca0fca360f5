package security

import (
	"net/http"
	"sync"
)

// openRequests are the HTTP requests that a reload authorizes again.
type openRequests struct {
	mutex   sync.Mutex
	watches map[*http.Request]requestWatch
}

type requestWatch struct {
	required Permission
	abort    func(*http.Request)
}

// WatchRequest makes Reload call abort if r loses required or its scope changes, until UnwatchRequest returns.
// abort must not block. The caller authorizes r afterwards, so that no reload can fall between the two.
func (g *Guard) WatchRequest(r *http.Request, required Permission, abort func(*http.Request)) {
	if g.directory == "" {
		return
	}
	g.requests.mutex.Lock()
	defer g.requests.mutex.Unlock()
	if g.requests.watches == nil {
		g.requests.watches = map[*http.Request]requestWatch{}
	}
	g.requests.watches[r] = requestWatch{required, abort}
}

// UnwatchRequest ends WatchRequest.
func (g *Guard) UnwatchRequest(r *http.Request) {
	if g.directory == "" {
		return
	}
	g.requests.mutex.Lock()
	defer g.requests.mutex.Unlock()
	delete(g.requests.watches, r)
}

func (g *Guard) abortRevokedRequests(previous *credentials) {
	g.requests.mutex.Lock()
	defer g.requests.mutex.Unlock()
	for r, watch := range g.requests.watches {
		grant, failure := g.AuthorizeRequest(r, watch.required)
		previousGrant := previous.grants[digestToken(getBearerToken(r))]
		if failure != nil || watch.required != 0 && previousGrant != nil && !grant.hasSameScope(previousGrant) {
			watch.abort(r)
		}
	}
}
