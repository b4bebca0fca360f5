package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/server/metrics"
	"github.com/wuhollow/qshard/internal/server/statuspage"
)

// Requests in flight may go on until httpStopTimeout after a clean stop has begun, and for httpShutdownTimeout after
// the node has stopped, but not beyond node.stopContext. Other nodes serve them.
const httpStopTimeout, httpShutdownTimeout = 25 * time.Second, 5 * time.Second

// Scrapes are seconds apart, so on an idle cluster each waits for a probe of the bucket.
const scrapeProbeTimeout, snapshotTimeout = 2500 * time.Millisecond, 4 * time.Second

var errStopped = errors.New("this node has stopped")

// listGatewayEndpoints returns the addresses of this node's binary protocol. The bound one precedes a host name, so
// that the first request does not wait for two look-ups in sequence.
func listGatewayEndpoints(advertised string, bound net.Addr) []string {
	if _, err := netip.ParseAddrPort(advertised); err == nil {
		return []string{advertised}
	}
	return []string{bound.String(), advertised}
}

// listenHTTP serves the HTTP API, through a client of the cluster. Only /healthz succeeds until open
// is called, which requires n.loop and n.core. stop waits for requests in flight. A clean stop begins when ctx ends.
func (n *node) listenHTTP(ctx context.Context, listener net.Listener, bound net.Addr) (open, stop func(), err error) {
	gateway, err := client.New(client.Options{
		Endpoints: listGatewayEndpoints(n.identity.Address, bound), TLS: n.guard.PeerTLS(), FailFastWhenFull: true,
		// Status, and so /readyz, passes through this client.
		IsOperator: true, AllowStale: true,
		// A complete reply enters a budget of the HTTP API at once, or is garbage.
		MaxReceiveBytes: int(n.budget.garbageBytes / 2),
	})
	if err != nil {
		return nil, nil, err
	}
	n.gateway = client.Gateway{Client: gateway}
	apiServer := httpapi.NewServer(httpapi.Config{
		Client: gateway, AdvertiseAddress: n.identity.Address, Logger: n.config.Logger,
		Guard: n.guard, MemoryLimitBytes: n.budget.totalBytes, PathHeaderPolicy: n.config.PathHeaderPolicy,
		Metrics: metrics.NewHandler(n.collectMetrics), StatusPage: statuspage.NewHandler(),
		DescriptorLimit: n.connectionLimits.httpDescriptorCount,
		GetCluster:      func() wire.Cluster { return n.core.DescribeCluster() }, IsNodeAddress: n.isNodeAddress,
		GetClusterVersion: func() clusterversion.Version { return n.core.GetClusterVersion() },
		CheckReady:        n.checkReady, IsPrimary: n.isPrimary, OnRefusal: n.countRefusal,
	})
	n.clients.embedded = httpapi.NewEmbeddedServer(apiServer)
	open = httpapi.RefuseUntilOpened(apiServer)
	server := httpapi.AddKeepAlive(apiServer)
	listener = httpapi.NewListener(listener)
	if serverTLS := n.guard.ServerTLS(); serverTLS != nil {
		listener = tls.NewListener(listener, serverTLS)
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.config.Logger.Error("the HTTP server failed", "error", err)
		}
	})
	stopDeadlines := make(chan time.Time, 1)
	stopWatching := context.AfterFunc(ctx, func() { stopDeadlines <- time.Now().Add(httpStopTimeout) })
	return open, func() {
		defer serving.Wait()
		timeout := httpShutdownTimeout
		if !stopWatching() {
			timeout = max(timeout, time.Until(<-stopDeadlines))
		}
		ctx, cancel := context.WithTimeout(n.stopContext, timeout)
		defer cancel()
		if err := errors.Join(server.Shutdown(ctx), server.Close(), gateway.Close()); err != nil {
			n.config.Logger.Warn("stopping the HTTP server failed", "error", err)
		}
	}, nil
}

func (n *node) checkReady() (err error) {
	if !n.loop.Call(func() { err = n.core.CheckReady() }) {
		return errStopped
	}
	return err
}

func (n *node) isPrimary() (isPrimary bool) {
	n.loop.Call(func() { isPrimary = n.core.IsPrimary() })
	return isPrimary
}

func (n *node) isNodeAddress(address string) (isFound bool) {
	n.loop.Call(func() {
		isFound = slices.ContainsFunc(n.core.GetMap().Members, func(member clustermap.Member) bool {
			return member.Address == address && member.State != clustermap.Dead
		})
	})
	return isFound
}

func (n *node) countRefusal(isWrite bool) {
	counts := status.FailedCalls{FailedReadCount: 1}
	if isWrite {
		counts = status.FailedCalls{RefusedCount: 1}
	}
	n.loop.Post(func() { n.core.CountFailedCalls(counts) })
}

func (n *node) addStats(stats *status.NodeStats) {
	counts := n.store.GetCounts()
	stats.BucketWriteCount, stats.BucketReadCount = counts.Put+counts.List, counts.Get
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		stats.ProcessCPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
}

func (n *node) collectMetrics() (metrics.Snapshot, error) {
	var s core.Snapshot
	var connectionCount int
	var threads status.ThreadUsage
	isTaken := make(chan struct{})
	n.loop.Post(func() {
		n.core.AwaitBucketProbes(scrapeProbeTimeout, func() {
			s, connectionCount, threads = n.core.GetSnapshot(), n.loop.CountConnections(), n.loop.GetUsage()
			close(isTaken)
		})
	})
	select {
	case <-isTaken:
	case <-time.After(snapshotTimeout):
		return metrics.Snapshot{}, fmt.Errorf("the event loop has stopped, or did not answer within %v",
			snapshotTimeout)
	}
	snapshot := metrics.Snapshot{
		NodeID: n.identity.ID, Rack: n.identity.Rack, Feed: n.identity.Feed, Version: n.identity.Version,
		CertificateExpiry: n.guard.CertificateExpiry(), NodeStats: s.NodeStats, ChangeDelay: s.ChangeDelay,
		WriteCounts: s.Replication.WriteResults, ReadCounts: s.Replication.ReadResults,
		CommitLatency: s.Replication.CommitLatency, FlushLatency: s.FlushLatency,
		RecoveryDuration: s.Replication.RecoveryTime, RecoveryPhases: s.Replication.RecoveryPhases,
		Stages: s.Replication.Stages, Threads: threads,
		BufferLimitBytes: n.budget.limits.BufferBytes, MemoryLimitBytes: n.budget.totalBytes,
		FollowerFlushCount: s.Replication.FollowerFlushCount,
		GapFillBytes:       s.Replication.GapFillBytes,
		BucketAnswerCount:  s.Replication.BucketAnswerCount, Failures: s.Failures,
		OwnedShards: s.OwnedShards, RecoveringShards: s.RecoveringShards, WaitingShards: s.WaitingShards,
		FailoverCount: s.Failovers.Count, StallDuration: s.Failovers.Stalls, SilenceTimeout: s.Failovers.SilenceTimeout,
		SuspectedPeers: s.SuspectedPeers, ConnectionCount: connectionCount,
		StandbySentBytes: s.StandbySentBytes, StandbyReceivedBytes: s.StandbyReceivedBytes,
		MapVersion: s.MapVersion, IsController: s.IsController,
		Bucket:        metrics.BucketCounts(n.store.GetCounts()),
		MemtableBytes: s.Storage.MemtableBytes, TableCount: int(s.Storage.TableCount),
		CheckpointCount: uint64(s.Storage.CheckpointCount), CompactionCount: uint64(s.Storage.CompactionCount),
		ExpiredRecordCount: uint64(s.Storage.ExpiredRecordCount),
		ColdReadCount:      s.Storage.ColdReadCount, IndexBytes: s.Storage.IndexBytes,
		WorkingSetBytes: s.Storage.WorkingSetBytes,
		FillCount:       s.Storage.FillCount, FillBytes: s.Storage.FillBytes,
		ReadLatencies: s.Replication.ReadLatencies,
		CacheHitCount: uint64(s.Storage.CacheHits), CacheMissCount: uint64(s.Storage.CacheMisses),
	}
	// While the bucket is down, the next controller gets the reports but cannot take over.
	if s.IsController || s.View.Collector == n.identity.Incarnation && len(s.View.Reports) > 1 {
		snapshot.Cluster = new(s.View.GetCluster())
	}
	return snapshot, nil
}
