package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/heapregion"
	"github.com/wuhollow/qshard/internal/resolver"
	"github.com/wuhollow/qshard/internal/server/groups"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
	"github.com/wuhollow/qshard/internal/server/transport"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	maxLabelBytes      = 128
	startAttemptCount  = 4
	startRetryInterval = time.Second
)

// node is one running process. Only the event loop uses core and peers.
type node struct {
	config           Config
	startTime        time.Time
	identity         clustermap.Identity
	clusterID        string
	httpURL          string
	budget           memoryBudget
	connectionLimits connectionLimits
	heap             heapregion.Region
	guard            *security.Guard
	store            *s3store.Store
	probe            *storeProbe
	threads          threadPinner
	resolver         *resolver.Resolver
	stopFileMutex    sync.Mutex
	// prefetchedVersion is that of the last map given to prefetchAddresses.
	prefetchedVersion uint64
	// gateway is the HTTP API's client.
	gateway client.Gateway

	loop    *transport.Loop
	core    *core.Core
	peers   map[clustermap.Incarnation]*peerConnections
	clients clientTable

	lastMap *lastMapFile
	source  sourceLink

	// stopContext ends with the time of a clean stop, and bounds all its stages that no write depends on.
	stopContext context.Context

	goroutines sync.WaitGroup
	exitErr    error
}

// Run runs a node until it fails or ctx ends. It then hands its shards over, flushes all that it
// holds, and returns.
func Run(ctx context.Context, config Config) error {
	n := &node{
		config: config, peers: map[clustermap.Incarnation]*peerConnections{},
		startTime: time.Now(), resolver: &resolver.Resolver{Timeout: resolveTimeout},
	}
	err := validateConfig(&config)
	if err != nil {
		return err
	}
	n.budget, err = divideMemory(&config)
	if err != nil {
		return err
	}
	n.connectionLimits = divideDescriptors(sysinfo.GetDescriptorLimit(), n.budget.totalBytes)
	n.guard, err = security.NewGuard(config.CredentialsDirectory,
		config.Insecure, config.ListenAddress, config.HTTPListenAddress)
	if err != nil {
		return err
	}
	if config.LoopCPU != nil {
		if err := n.threads.pinLoop(*config.LoopCPU); err != nil {
			return err
		}
	}
	n.heap = tuneRuntime(n.budget, &config)
	// The port is held from before the map is read until the process ends, which is what proves
	// that any other incarnation with this endpoint is dead.
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	httpListener, err := net.Listen("tcp", config.HTTPListenAddress)
	if err != nil {
		return err
	}
	defer httpListener.Close()
	n.identity, err = createIdentity(&config, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return err
	}
	n.httpURL = httpapi.FormatPublicURL(n.identity.Address,
		listener.Addr(), httpListener.Addr(), n.guard.ServerTLS() != nil)
	stopContext, cancelStop := withStopDeadline(ctx, core.GetStopTimeout(config.ShutdownDelay))
	defer cancelStop()
	n.stopContext = stopContext
	openHTTP, stopHTTP, err := n.listenHTTP(ctx, httpListener, listener.Addr())
	if err != nil {
		return err
	}
	defer stopHTTP()
	n.store, err = s3store.Open(ctx, s3store.Config{
		URL: config.BucketURL, Endpoint: config.BucketEndpoint, ClientName: config.ID, Logger: config.Logger,
		MaxInFlightCount: int(n.budget.totalBytes / memoryPerBucketRequestBytes),
	})
	if err != nil {
		return err
	}
	defer n.store.Close()
	n.lastMap = openLastMapFile(&config)
	defer n.lastMap.close()
	cacheExpiry := startCacheExpiry(&config)
	defer cacheExpiry.stop()
	n.source.config = config.Source
	defer n.source.close()
	initial, err := n.openCluster(ctx)
	cacheExpiry.handOver()
	if n.probe != nil {
		defer n.probe.stop()
	}
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	if err := initial.Settings.CheckFlags(config.SettingFlags); err != nil {
		return err
	}
	return n.serve(ctx, initial, listener.(*net.TCPListener), openHTTP)
}

func validateConfig(config *Config) error {
	return cmp.Or(config.SettingFlags.Validate(), record.ValidateName("the node ID", []byte(config.ID), maxLabelBytes),
		record.ValidateName("the rack", []byte(config.Rack), maxLabelBytes),
		record.ValidateName("the feed", []byte(config.Feed), maxLabelBytes))
}

func createIdentity(config *Config, bound *net.TCPAddr) (clustermap.Identity, error) {
	address := cmp.Or(config.AdvertiseAddress, bound.String())
	endpoint, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return clustermap.Identity{}, fmt.Errorf("resolve the advertised address: %w", err)
	}
	if len(endpoint.IP) == 0 || endpoint.IP.IsUnspecified() {
		return clustermap.Identity{}, fmt.Errorf("peers cannot dial %s: set --advertise to an address of this machine",
			address)
	}
	// A template can put any IP address in brackets.
	host, port, _ := net.SplitHostPort(address)
	address = net.JoinHostPort(host, port)
	incarnation := clustermap.Incarnation(rand.Uint64() | 1)
	held, err := findHeldEndpoint(bound, endpoint)
	return clustermap.Identity{
		Incarnation: incarnation, ID: config.ID, Rack: config.Rack, Feed: config.Feed,
		Address: address, Endpoint: cmp.Or(held, "unproven "+incarnation.String()), KernelID: readKernelID(),
		Version: clusterversion.TagBuild(config.Version, clusterversion.Newest),
	}, err
}

// findHeldEndpoint returns an IP address and port that no other live process can hold, or "". The
// advertised address alone is not one: a name or a proxy can be pointed elsewhere while the old
// process lives. Nor is the bound address alone: containers on two hosts can have the same one.
func findHeldEndpoint(bound, advertised *net.TCPAddr) (string, error) {
	if bound.IP.Equal(advertised.IP) {
		return bound.String(), nil
	}
	if !bound.IP.IsUnspecified() {
		return "", nil
	}
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return "", fmt.Errorf(
			"a wildcard --listen needs the list of this machine's addresses, from an AF_NETLINK socket: %w", err)
	}
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.Equal(advertised.IP) {
			return (&net.TCPAddr{IP: advertised.IP, Port: bound.Port}).String(), nil
		}
	}
	return "", nil
}

// openCluster checks the bucket and reads or creates the map. It outlasts a bucket outage.
func (n *node) openCluster(ctx context.Context) (initial clustermap.Stored, err error) {
	client := bucket.Client{Store: n.store, Runtime: task.Goroutines{}}
	hasMap, err := n.waitForBucket(ctx, client)
	if err == nil && !hasMap {
		err = n.lastMap.check(ctx, client, nil)
	}
	if err != nil {
		return initial, err
	}
	n.probe = startStoreProbe(n.store)
	client.Store = n.probe.store
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.probe.failure, cancel)()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return n.probe.waitForRefusal(groupContext, n.store.RefusesDuplicateCreation) })
	group.Go(func() error { return n.store.CheckPresignedPuts(groupContext) })
	group.Go(func() (err error) {
		if !hasMap {
			err = n.probe.wait(groupContext)
		}
		if err == nil {
			initial, err = n.loadOrCreateMap(groupContext, client)
		}
		return err
	})
	if err = group.Wait(); err == nil {
		err = n.lastMap.check(ctx, client, initial.Map)
	}
	return initial, cmp.Or(context.Cause(n.probe.failure), err)
}

func (n *node) waitForBucket(ctx context.Context, client bucket.Client) (hasMap bool, err error) {
	for {
		_, err := client.WithMaxAttempts(startAttemptCount).Get(
			bucket.WithPriority(ctx, bucket.PriorityMap), clustermap.Key, bucket.Range{})
		if err == nil || errors.Is(err, bucket.ErrNotFound) {
			return err == nil, nil
		}
		n.config.Logger.Warn("waiting for the bucket", "error", err)
		if err := client.Runtime.Sleep(ctx, startRetryInterval); err != nil {
			return false, err
		}
	}
}

func (n *node) serve(ctx context.Context, initial clustermap.Stored, listener *net.TCPListener, openHTTP func()) error {
	config := &n.config
	if !n.budget.reserveShards(len(initial.Shards), config.BufferLimitBytes) {
		config.Logger.Warn("the node may exceed its memory limit, which is too small for the cluster's shard count",
			"shard_count", len(initial.Shards), "memory_limit_bytes", n.budget.totalBytes)
	}
	if bufferBytes := n.budget.limits.BufferBytes; bufferBytes < config.BufferLimitBytes {
		config.Logger.Warn("the buffer limit is lowered to fit the memory limit",
			"requested_bytes", config.BufferLimitBytes, "buffer_limit_bytes", bufferBytes)
	}
	blockCache, err := cache.New(cache.Config{
		MemoryLimitBytes: n.budget.cacheBytes, MaxLoanBytes: n.budget.followerLogBytes / 2,
		DiskLimitBytes: config.CacheLimitBytes, Directory: config.CacheDirectory, ClusterID: initial.ClusterID,
		Logger: config.Logger, StartupDuration: time.Since(n.startTime),
	})
	if err != nil {
		return err
	}
	if n.identity.Capacity, err = n.measureCapacity(blockCache); err != nil {
		return err
	}
	n.loop, err = transport.NewLoop(n.budget.getConnectionLimit())
	if err != nil {
		return err
	}
	n.clusterID, n.loop.BatchDelay = initial.ClusterID, config.BatchDelay
	n.loop.MaxPeerInputBytes = n.budget.getPeerInputLimit()
	if err := n.loop.AddWorkers(n.budget.limits.WorkerCount, int(n.budget.connectionBytes/2)); err != nil {
		return err
	}
	n.reserveStopFile()
	n.core = core.New(n.getCoreConfig(blockCache), initial)
	openHTTP()
	config.Logger.Info("node started", "incarnation", n.identity.Incarnation,
		"cluster", n.clusterID, "address", n.identity.Address,
		"memory_limit_bytes", n.budget.totalBytes, "buffer_limit_bytes", n.budget.limits.BufferBytes,
		"client_limit", n.connectionLimits.clientCount)

	n.goroutines.Go(func() { n.accept(listener) })
	n.loop.Spawn(n.reloadCredentials)
	n.loop.Spawn(n.heap.Prefault)
	n.loop.Spawn(n.watchStore)
	defer context.AfterFunc(ctx, func() { n.loop.Post(n.core.BeginStop) })()
	err = n.loop.Run(n.advance)
	// The loop has ended, so this incarnation will never answer again, and the port may go.
	err = errors.Join(err, n.exitErr, listener.Close())
	if err == nil {
		n.advanceRootAtExit()
	}
	n.goroutines.Wait()
	return err
}

func (n *node) advance() (deadline time.Duration) {
	n.threads.pinThreads(n.loop.Now())
	n.lastMap.record(n.core.GetMap(), n.identity.Incarnation)
	n.prefetchAddresses(n.core.GetMap())
	return n.core.Advance()
}

func (n *node) getCoreConfig(blockCache *cache.Cache) core.Config {
	config, taskProcessorCount := &n.config, runtime.GOMAXPROCS(0)-n.budget.limits.WorkerCount
	return core.Config{
		Identity: n.identity, Limits: n.budget.limits,
		Storage: storage.Config{
			MemtableLimitBytes: n.budget.memtableBytes, MaxReadBytes: n.budget.tableBufferBytes,
			MaxLogBytes:           config.LogLimitBytes,
			GetWallTimeUs:         func() int64 { return time.Now().UnixMicro() },
			BackgroundParallelism: max(taskProcessorCount/2, 1),
			ReadParallelism:       max((taskProcessorCount-1)/2, 2),
			Cache:                 blockCache, Logger: config.Logger,
		},
		SettingFlags: config.SettingFlags, GetLogTiming: config.selectLogTiming,
		BrownoutLatency:   config.BrownoutLatency,
		UploadIdleTimeout: cmp.Or(config.BucketIdleTimeout, n.store.GetUploadIdleTimeout()),
		ShutdownDelay:     config.ShutdownDelay,
		InitialNodeCount:  config.InitialNodeCount, SilenceTimeout: config.SilenceTimeout,
		Executor: n.loop, Workers: n.loop, Store: n.probe.store, Network: n, GetWallTimeMs: func() int64 {
			return time.Now().UnixMilli()
		},
		GetBucketTimeMs: n.store.GetTimeMs, GetStoreViolation: n.store.GetViolation,
		AddStats: n.addStats, CheckPastTime: n.gateway.CheckPastTime, OnClusterTime: n.gateway.SetClusterTime,
		IsSaturated: n.loop.IsSaturated, HasOwnProcessor: n.loop.HasOwnProcessor, GetRoundTrip: n.loop.GetRoundTrip,
		SavedStop: n.loadStop(), SaveStop: n.saveStop, Logger: config.Logger,
		SourceLink: &n.source, SourceEndpoints: config.Source.Endpoints, StoresGroupCursor: groups.StoresCursor,
		OnExit: n.exit,
	}
}

func (n *node) exit(err error) {
	n.exitErr = err
	n.loop.Stop()
}
