// Package bucketguard checks two things that the rest of a node assumes: that its bucket still holds
// its cluster, and that its peers use the same bucket.
//
// While the bucket's map is missing, damaged, older than the node's or another cluster's, the node
// has a map fault. It then refuses writes, and changes nothing in the bucket but its own log stream.
// It keeps its memory and serves reads, so that nothing is lost if the objects come back.
// See journal/decisions/bucket-identity.md.
package bucketguard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// checkInterval is the most time between two checks of the map by a node that uses the bucket.
	checkInterval = 8 * time.Second
	retryInterval = time.Second
	maxAttempts   = 3
)

// Config configures a Guard.
type Config struct {
	Self     clustermap.Incarnation
	Store    bucket.Store
	Executor task.Executor
	Logger   *slog.Logger
	// GetStoreViolation, unless nil, returns why Store is unsafe, or nil.
	GetStoreViolation func() error
}

// Guard runs on the event loop. Tasks use only its atomic fields, through the Store of GetStore.
type Guard struct {
	config Config
	// client bypasses the guard.
	client bucket.Client

	current              atomic.Pointer[clustermap.Stored]
	mapFault, storeFault atomic.Pointer[record.Error]
	// needsCheck is set by every request, so an idle node makes no checks. isConfirmed is set by a poll
	// that serves as one, and isSuspected by a poll that found a fault.
	needsCheck, isConfirmed, isSuspected atomic.Bool
	poller                               clustermap.Poller
	// jobPutCount counts the PUTs in flight, other than those of the map and of flushes.
	jobPutCount atomic.Int64
	isStopping  atomic.Bool

	check       job
	maintenance maintenance
	peers       peers
}

// job is a task that runs once at a time.
type job struct {
	isRunning bool
	nextRunAt time.Duration
	err       error
}

// New returns the Guard of a process that has just read initial.
func New(config Config, initial clustermap.Stored) *Guard {
	g := &Guard{
		config: config, client: bucket.Client{Store: config.Store, Runtime: config.Executor, MaxAttempts: maxAttempts},
	}
	g.check.nextRunAt = config.Executor.Now() + checkInterval
	g.SetMap(initial)
	return g
}

// SetMap follows the node's map.
func (g *Guard) SetMap(current clustermap.Stored) {
	g.current.Store(&current)
	g.updatePeers(current.Map)
}

// GetMapFault returns the refusal of writes during a map fault, or nil. An unsafe store counts as one.
func (g *Guard) GetMapFault() *record.Error { return cmp.Or(g.storeFault.Load(), g.mapFault.Load()) }

func (g *Guard) updateStoreFault() {
	var fault *record.Error
	if err := g.config.GetStoreViolation(); err != nil {
		fault = record.Errorf(record.CodeUnavailable, "%v; writes are refused until it is repaired", err)
	}
	g.storeFault.Store(fault)
}

// RequestCheck makes even an idle node check the map.
func (g *Guard) RequestCheck() { g.needsCheck.Store(true) }

// PollMap is clustermap.Poller.Poll with up to attemptCount attempts for each request. It is task code.
func (g *Guard) PollMap(
	ctx context.Context, known *clustermap.Map, attemptCount int,
) (_ clustermap.Stored, isNewest bool, _ error) {
	client := g.client.WithMaxAttempts(attemptCount)
	client.Store = g.GetStore()
	stored, isNewest, err := g.poller.Poll(ctx, client, known)
	if record.IsCorruption(err) {
		g.isSuspected.Store(true)
	} else if err == nil && g.poller.IsRooted(g.current.Load().Map) {
		g.isConfirmed.Store(true)
	}
	return stored, isNewest, err
}

// Tick starts the jobs that are due.
func (g *Guard) Tick() {
	if g.config.GetStoreViolation != nil {
		g.updateStoreFault()
	}
	if g.isConfirmed.Swap(false) && g.check.err == nil {
		g.check.nextRunAt = g.config.Executor.Now() + checkInterval
	}
	// The creation of a number succeeds in any bucket, so only a map fault stops the commits.
	if g.isSuspected.Swap(false) && g.check.err == nil {
		g.check.nextRunAt = 0
	}
	if g.isDue(&g.check) && (g.needsCheck.Swap(false) || g.check.err != nil) {
		g.startCheck()
	}
	g.tickMaintenance()
}

func (g *Guard) isDue(j *job) bool { return !j.isRunning && g.config.Executor.Now() >= j.nextRunAt }

// completeJob schedules the next run after interval, or after retryInterval if this one failed.
func (g *Guard) completeJob(j *job, err error, interval time.Duration) {
	if err != nil {
		interval = retryInterval
	}
	*j = job{nextRunAt: g.config.Executor.Now() + g.config.Executor.Jitter(interval), err: err}
}

func (g *Guard) startCheck() {
	known, hadFault := g.current.Load().Map, g.GetMapFault() != nil
	g.check.isRunning = true
	g.config.Executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.Check(ctx, g.client, known)
		if clustermap.IsMissing(err) && !hadFault {
			// In an emptied bucket, the copy keeps a restarted node from creating a new cluster.
			if err := clustermap.StoreNumbered(ctx, g.client, known); err != nil {
				g.config.Logger.Warn("storing a copy of the cluster map failed", "error", err)
			}
		}
		return func() { g.completeCheck(known, err) }
	})
}

// completeCheck leaves a map fault as it is if the bucket did not answer.
func (g *Guard) completeCheck(known *clustermap.Map, err error) {
	g.completeJob(&g.check, err, checkInterval)
	if corruption, ok := errors.AsType[*record.Error](err); ok {
		fault := record.Errorf(record.CodeUnavailable,
			"%s; writes are refused until it is restored, for example from %s",
			corruption.Message, clustermap.GetNumberedKey(known))
		if g.mapFault.Swap(fault) == nil {
			g.config.Logger.Error("the bucket no longer holds this cluster's map", "error", fault.Message)
		}
	} else if err == nil && g.mapFault.Swap(nil) != nil {
		g.config.Logger.Info("the bucket holds this cluster's map again")
	}
}

// ListFailures returns a map fault, and the members that refuse this process.
func (g *Guard) ListFailures() (failures []status.Failure) {
	if fault := g.GetMapFault(); fault != nil {
		failure := status.Failure{
			Job: status.JobMap, Shard: status.NoShard, Message: fault.Message, RefusesWrites: true,
		}
		if fault == g.mapFault.Load() {
			failure.Object = clustermap.Key
		}
		failures = append(failures, failure)
	}
	for _, incompatible := range g.peers.incompatible {
		failures = append(failures, status.Failure{
			Job: status.JobMap, Shard: status.NoShard, Message: incompatible.err.Error(),
		})
	}
	return failures
}
