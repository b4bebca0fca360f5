package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	killInterval = 3 * time.Second
	// settleTime is the end of the load, in which repeated schedules restart no node.
	settleTime = 12 * time.Second
)

var schedules = map[string]func(*run){
	"rolling-restart": func(r *run) {
		for node := 0; node < len(r.Nodes) && r.hasTimeLeft(); node++ {
			r.stopNodes(syscall.SIGTERM, node)
			r.startNodes(node)
			r.waitUntilReady(node)
		}
	},
	"rolling-kill": func(r *run) { r.repeatKills(len(r.Nodes)) },
	"crash-loop":   func(r *run) { r.repeatKills(1) },
	"cold-start": func(r *run) {
		r.stopNodes(syscall.SIGTERM, r.listNodes(1)...)
		r.peakMemoryKiB = 0
		r.startNodes(r.listNodes(1)[:3]...)
		r.sleep(r.startGap)
		r.startNodes(r.listNodes(1)[3:]...)
	},
	"swapped-addresses": func(r *run) {
		r.stopNodes(syscall.SIGKILL, r.listNodes(1)...)
		for index := range r.Nodes {
			next := r.Nodes[(index+1)%len(r.Nodes)]
			r.Nodes[index].Argv = append(r.Nodes[index].Argv, "--id", next.ID, "--rack", next.Rack, "--feed", next.Feed, "--cache-dir", next.CacheDirectory)
		}
		r.startNodes(r.listNodes(1)...)
	},
	"absence": func(r *run) {
		r.stopNodes(syscall.SIGKILL, r.listNodes(13)...)
		r.sleep(20 * time.Second)
		r.startNodes(r.listNodes(13)...)
		r.waitUntilReady(0)
	},
	"drain": func(r *run) {
		operator, err := client.New(client.Options{Endpoints: r.GetEndpoints()})
		if r.recordError(err); err != nil {
			return
		}
		defer operator.Close()
		_, err = operator.Drain(r.ctx, r.Nodes[1].ID)
		r.recordError(err)
		r.waitUntil(func() bool {
			cluster, _ := operator.GetStatus(r.ctx)
			return slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool { return node.State == status.NodeDrained })
		})
	},
	"growth": func(r *run) {
		for range (len(r.Nodes) + 3) / 4 {
			_, err := r.AddNode()
			r.recordStart(err)
		}
		r.waitUntilReady(len(r.Nodes) - 1)
	},
}

// run carries out one schedule. After its first error, it waits for nothing.
type run struct {
	*devcluster.Cluster
	ctx                       context.Context
	err                       error
	startGap                  time.Duration
	loadEndsAt, lastStartAt   time.Time
	longestStop, longestStart time.Duration
	startCount, peakMemoryKiB int
}

func (r *run) recordError(err error) { r.err = cmp.Or(r.err, err, r.ctx.Err()) }

func (r *run) hasTimeLeft() bool { return r.err == nil && time.Until(r.loadEndsAt) > settleTime }

func (r *run) listNodes(stride int) (nodes []int) {
	for node := 0; node < len(r.Nodes); node += stride {
		nodes = append(nodes, node)
	}
	return nodes
}

// sleep ends with a reading of every process's peak resident memory.
func (r *run) sleep(duration time.Duration) {
	time.Sleep(duration)
	for _, node := range r.Nodes {
		// A process that has ended has no such file or line, and counts as 0.
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		_, line, _ := strings.Cut(string(text), "VmHWM:")
		var sizeKiB int
		_, _ = fmt.Sscan(line, &sizeKiB)
		r.peakMemoryKiB = max(r.peakMemoryKiB, sizeKiB)
	}
	r.recordError(nil)
}

func (r *run) waitUntil(condition func() bool) {
	for r.err == nil && !condition() {
		r.sleep(pollInterval)
	}
}

func (r *run) waitUntilReady(node int) {
	r.waitUntil(func() bool {
		statusCode, _ := fetchURL(r.ctx, r.Nodes[node].HTTPURL+"/readyz")
		return statusCode == http.StatusOK
	})
	if !r.lastStartAt.IsZero() {
		r.longestStart, r.lastStartAt = max(r.longestStart, time.Since(r.lastStartAt)), time.Time{}
	}
}

func (r *run) stopNodes(signal syscall.Signal, nodes ...int) {
	r.sleep(0)
	startedAt := time.Now()
	for _, node := range nodes {
		r.recordError(r.Signal(node, signal))
	}
	for _, node := range nodes {
		if err := r.WaitForExit(r.ctx, node); signal != syscall.SIGKILL {
			r.recordError(err)
		}
	}
	r.longestStop = max(r.longestStop, time.Since(startedAt))
}

func (r *run) startNodes(nodes ...int) {
	for _, node := range nodes {
		r.recordStart(r.Restart(node))
	}
}

func (r *run) recordStart(err error) {
	r.recordError(err)
	r.startCount, r.lastStartAt = r.startCount+1, time.Now()
}

// repeatKills restarts the first nodeCount nodes in turn.
func (r *run) repeatKills(nodeCount int) {
	for count := 0; r.hasTimeLeft(); count++ {
		r.stopNodes(syscall.SIGKILL, count%nodeCount)
		r.startNodes(count % nodeCount)
		r.sleep(killInterval)
	}
}
