package bucketserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	// DefaultBucket is the bucket that exists at start unless Config names another.
	DefaultBucket = "qshard"

	maxHeaderBytes    = 16 << 10
	readHeaderTimeout = 30 * time.Second
	// requestTimeout bounds slow clients. It exceeds the longest injected delay.
	requestTimeout = 2 * maxDelayMs * time.Millisecond
	// idleTimeout exceeds that of the SDK, so that the client closes an idle connection first.
	idleTimeout = 5 * time.Minute
)

var discardLog = log.New(io.Discard, "", 0)

// Config describes a server. The first of Upstreams, InMemory and Directory that is set decides
// where objects are stored.
type Config struct {
	// Upstreams are the URLs of the servers that hold the objects. Their order decides which one
	// holds a key.
	Upstreams []string
	InMemory  bool
	// MemoryLimitBytes bounds the objects of an InMemory server. Zero is no limit.
	MemoryLimitBytes int64
	// PreallocatedBytes of memory are touched at the start, with InMemory.
	PreallocatedBytes int64
	Directory         string
	// TrashDirectory, unless empty, receives the files of the objects that are deleted from Directory or replaced.
	TrashDirectory string
	// Bucket exists at start. It defaults to DefaultBucket.
	Bucket string
	// Insecure allows a listener that is not on loopback.
	Insecure bool
	Settings Settings
}

// catalog has the operations that span keys. A store or a router implements it.
type catalog interface {
	listNames(ctx context.Context, query listQuery) ([]listEntry, error)
	deleteNames(ctx context.Context, names []string) error
}

type server struct {
	// store holds only the buckets if router is set.
	store       *store
	router      *router
	catalog     catalog
	uploadTable uploadTable
	counters    counters

	settingsMutex sync.Mutex // Serialises the writers of policy.
	policy        atomic.Pointer[policy]

	// activity counts the connections and late commits, which may be using the medium.
	activity sync.WaitGroup
}

// Run serves on listener until ctx ends, and closes it. Requests in flight lose their connections.
func Run(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	guard, err := security.NewGuard("", config.Insecure, listener.Addr().String())
	if err != nil {
		return fmt.Errorf(
			"the bucket server has no authentication, so listening on %s, "+
				"which is not loopback, requires --insecure", listener.Addr())
	}
	s, err := newServer(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	httpServer := &http.Server{
		Handler: s.newHandler(ctx, guard), ConnState: s.trackConnection, MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: requestTimeout,
		WriteTimeout: requestTimeout, IdleTimeout: idleTimeout,
	}
	s.activity.Go(func() {
		<-ctx.Done()
		_ = httpServer.Close() // Serve reports the listener's errors.
	})
	err = httpServer.Serve(listener)
	if errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	cancel()
	s.activity.Wait()
	return errors.Join(err, s.close())
}

func newServer(config Config) (s *server, err error) {
	if err := config.Settings.validate(); err != nil {
		return nil, err
	}
	s = &server{store: &store{}, uploadTable: uploadTable{uploads: map[string]*upload{}}}
	s.policy.Store(newPolicy(config.Settings.clone(), policy{}))
	s.catalog = s.store
	switch {
	case len(config.Upstreams) > 0:
		s.router, err = newRouter(config.Upstreams)
		s.catalog, s.store.medium = s.router, &memoryMedium{}
	case config.InMemory:
		medium := &memoryMedium{limitBytes: config.MemoryLimitBytes}
		s.store.medium, err = medium, medium.preallocate(config.PreallocatedBytes)
	case config.Directory != "":
		s.store.medium, err = openDiskMedium(config.Directory, config.TrashDirectory, s.store.restore)
	default:
		err = errors.New("the bucket server requires one of --dir, --in-memory and --upstream")
	}
	if err != nil {
		return nil, err
	}
	if err := s.createBucket(cmp.Or(config.Bucket, DefaultBucket)); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *server) close() error {
	if s.router != nil {
		s.router.proxyTransport.CloseIdleConnections()
		s.router.callTransport.CloseIdleConnections()
	}
	return s.store.medium.close()
}

func (s *server) trackConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.activity.Add(1)
	case http.StateClosed:
		s.activity.Done()
	default:
	}
}

// newHandler routes S3 requests without http.ServeMux, which would rewrite keys such as "a//b".
func (s *server) newHandler(ctx context.Context, guard *security.Guard) http.Handler {
	adminHandler := s.newAdminHandler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// An object that a user opens in a browser must not run as a page of this origin.
		w.Header().Set("Content-Security-Policy", "sandbox")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Server", bucket.StandInServerName)
		if _, refusal := guard.AuthorizeRequest(r, security.PermissionAdmin); refusal != nil {
			_ = newErrorResponse(newError(http.StatusForbidden, "AccessDenied", "%s", refusal.Message)).write(w)
		} else if strings.HasPrefix(r.URL.Path, "/_") {
			adminHandler.ServeHTTP(w, r)
		} else {
			s.serveS3(w, newRequest(ctx, r))
		}
	})
}
