package workload

import (
	"errors"
	"io"
	"maps"
	"os/exec"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
)

// The values of history.Attempt.Route for the public interfaces.
const (
	RouteGo   = "go"
	RouteHTTP = "http"
	// RouteBridge is a client in another language.
	RouteBridge = "bridge"
)

// Route is a way to reach the cluster for one attempt.
type Route struct {
	Name    string
	Store   BasicStore
	Timeout time.Duration
}

// Routes has a client for each public interface.
type Routes struct {
	Go      *client.Client
	options client.Options
	stores  map[string]closableStore
}

type closableStore interface {
	fullStore
	io.Closer
}

// OpenRoutes starts bridgeCommand unless it is nil. options must list HTTP URLs.
func OpenRoutes(options client.Options, bridgeCommand *exec.Cmd) (*Routes, error) {
	httpClient, err := httpclient.New(options)
	if err != nil {
		return nil, err
	}
	goClient, err := client.New(options)
	if err != nil {
		return nil, err
	}
	r := &Routes{goClient, options, map[string]closableStore{RouteGo: goClient, RouteHTTP: httpClient}}
	if bridgeCommand == nil {
		return r, nil
	}
	b, err := startBridge(bridgeCommand)
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.stores[RouteBridge] = b
	return r, nil
}

// ListNames returns the names of the routes that exist.
func (r *Routes) ListNames() []string { return slices.Sorted(maps.Keys(r.stores)) }

// Get returns the Go client for a route that does not exist.
func (r *Routes) Get(name string, timeout time.Duration) Route {
	if r.stores[name] == nil {
		name = RouteGo
	}
	return Route{name, r.stores[name], timeout}
}

// Close reports a bridge that has crashed.
func (r *Routes) Close() (err error) {
	for _, store := range r.stores {
		err = errors.Join(err, store.Close())
	}
	return err
}
