// Package httpapi serves the HTTP API, as an adapter over the Go client.
package httpapi

import (
	"context"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/keepalive"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	// defaultRequestTimeout and maxRequestTimeout bound the `timeout` parameter. A request ID
	// expires after the maximum, so a write could not be retried for longer.
	defaultRequestTimeout = 5 * time.Second
	maxRequestTimeout     = time.Minute
	// defaultWriteTimeout outlasts the wait of an acknowledgement in a brownout.
	defaultWriteTimeout = logstream.MaxHeldAge

	headerTimeout = 10 * time.Second
	// transferTimeout is how long a client may take to send progressBytes of a body, or to receive one chunk of
	// a reply.
	transferTimeout = 30 * time.Second
	idleTimeout     = 2 * time.Minute

	// maxHeaderBytes leaves space for the longest names with every byte percent-encoded.
	maxHeaderBytes = 32 << 10
)

// Config configures the server.
type Config struct {
	// Client needs all permissions, Options.FailFastWhenFull and Options.AllowStale.
	Client *client.Client
	// MemoryLimitBytes is that of the whole node. It scales the limits on connections, bodies and replies.
	MemoryLimitBytes int64
	// DescriptorLimit, unless 0, lowers the limits on connections so that the server opens at most that many.
	DescriptorLimit int64
	// AdvertiseAddress is the host:port of the node's binary protocol.
	AdvertiseAddress string
	Logger           *slog.Logger
	Guard            *security.Guard
	PathHeaderPolicy PathHeaderPolicy
	// Metrics is mounted at /metrics, and StatusPage at / and below /ui/. Either may be nil.
	Metrics, StatusPage http.Handler
	// IsPrimary, unless nil, reports whether the cluster is no standby, and has not stopped for one.
	IsPrimary func() bool
	// GetCluster, unless nil, describes the cluster in a discovery.
	GetCluster func() wire.Cluster
	// GetClusterVersion, unless nil, returns that of the node's map.
	GetClusterVersion func() clusterversion.Version
	// IsNodeAddress, unless nil, permits tunnels to other addresses than AdvertiseAddress.
	IsNodeAddress func(address string) bool
	// CheckReady, unless nil, is the node's own part of /readyz.
	CheckReady func() error
	// OnRefusal, unless nil, is told of each request that the server refuses for lack of its own resources.
	OnRefusal func(isWrite bool)
}

type server struct {
	Config
	limits
	httpServer  *http.Server
	routes      []route
	connections connectionTable
	// resultRefusalCount counts the requests that have waited for resultBudget without success.
	resultRefusalCount atomic.Int64
	// lifetime ends when the shutdown begins, which long polls must not delay.
	lifetime context.Context
}

// NewServer returns a server that bounds connections, headers, bodies and slow clients. The caller
// supplies the listener, with TLS if the Guard has credentials.
func NewServer(config Config) *http.Server {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.GetClusterVersion == nil {
		config.GetClusterVersion = func() clusterversion.Version { return clusterversion.Oldest }
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	s := &server{Config: config, lifetime: lifetime, limits: newLimits(config.MemoryLimitBytes, config.DescriptorLimit)}
	s.connections = newConnectionTable(s.connectionLimit, s.reserveCount)
	s.routes = s.buildRoutes()
	// With HTTP/2, one connection would carry many requests past connectionLimit.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	s.httpServer = &http.Server{
		Handler:           s,
		Protocols:         &protocols,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		IdleTimeout:       idleTimeout,
		// This covers the mounted handlers. The API's replies renew the deadline when they are ready.
		WriteTimeout:   transferTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ConnContext:    addConnectionToContext,
		ConnState:      s.limitConnections,
		ErrorLog:       log.New(errorLogWriter{config.Logger}, "", 0),
	}
	s.httpServer.RegisterOnShutdown(endLifetime)
	return s.httpServer
}

// AddKeepAlive makes the requests for accounts' data cheaper. It follows all other changes of httpServer.
func AddKeepAlive(httpServer *http.Server) *keepalive.Server {
	return keepalive.New(httpServer, func(r *http.Request) bool {
		// An export interrupts its own writes.
		path := r.URL.Path
		return strings.HasPrefix(path, "/v1/accounts/") && !strings.HasSuffix(path, "/export") || path == "/v1/reads"
	})
}

func (s *server) limitConnections(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		limitUnsentBytes(connection, chunkBytes)
		s.connections.add(s.lifetime, connection)
	case http.StateActive:
		s.connections.setIdle(connection, false)
	case http.StateIdle:
		s.connections.setIdle(connection, true)
	case http.StateClosed, http.StateHijacked:
		s.connections.remove(connection)
	}
}

// admitDataRequest closes a refused connection, so that it leaves the reserve to others.
func (s *server) admitDataRequest(x *exchange) error {
	if x.connection == nil || s.connections.admitData(x.connection) {
		return nil
	}
	x.writer.Header().Set("Connection", "close")
	// The rest of a slow body must not keep it either.
	s.connections.setIdle(x.connection, true)
	return x.newRefusal(record.CodeUnavailable,
		"this node has %d active HTTP connections, which is the limit for its --memory-limit and open files",
		s.connectionLimit)
}

// errorLogWriter logs the lines of net/http as an attribute, since they can quote a client.
type errorLogWriter struct{ logger *slog.Logger }

func (w errorLogWriter) Write(line []byte) (int, error) {
	w.logger.Warn("HTTP server error", "error", strings.TrimSpace(string(line)))
	return len(line), nil
}
