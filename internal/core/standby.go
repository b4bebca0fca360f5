package core

import (
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/core/following"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// standbyLinks has this node's ends of the links between a standby cluster and its source.
type standbyLinks struct {
	server *following.Server
	puller *following.Puller
	// isStopped says that this process knows of a stop, which the map may lack. Any goroutine may read it.
	isStopped *atomic.Bool
}

func (c *Core) newStandbyLinks() standbyLinks {
	return standbyLinks{
		isStopped: new(atomic.Bool),
		server: following.NewServer(following.ServerConfig{
			FindShard: c.host.FindSourceShard, GetMap: c.GetMap, Executor: c.config.Executor,
			CheckLease:       c.lease.Check,
			GetClusterTimeMs: c.peers.GetClusterTimeMs, RequestStop: c.requestStop,
		}),
		puller: following.NewPuller(following.PullerConfig{
			Link: c.config.SourceLink, Endpoints: c.config.SourceEndpoints,
			Executor: c.config.Executor, GetMap: c.GetMap,
			AppendShards: c.host.AppendPullingShards, GetBudgetBytes: c.host.GetPullBudgetBytes,
			GetClusterTimeMs: c.peers.GetClusterTimeMs, StoresGroupCursor: c.config.StoresGroupCursor,
		}),
	}
}

func (c *Core) tickStandby() {
	_, refusal := c.host.GetClusterStop()
	c.standby.isStopped.Store(refusal != nil)
	c.reporter.needsReport = c.standby.puller.Tick() || c.reporter.needsReport
}

// DescribeCluster returns what a client learns of the cluster when it connects. Any goroutine may call it.
func (c *Core) DescribeCluster() wire.Cluster {
	m := c.permits.GetMap()
	return wire.Cluster{
		ID: m.ClusterID, SourceID: m.Source.ClusterID, IsStandby: m.IsStandby(),
		IsStopped: m.StoppedFor != "" || c.standby.isStopped.Load(),
	}
}
