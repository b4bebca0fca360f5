package checker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	pollInterval = 200 * time.Millisecond
	pollTimeout  = 3 * time.Second
	// settledMapAge is how long the map must be unchanged before a trial, so that a snapshot of the
	// placement still holds when the fault strikes.
	settledMapAge = 2 * time.Second
)

// waitUntil aborts the scenario if check has not succeeded within recoveryTimeout.
func (h *harness) waitUntil(action string, check func(context.Context) error) {
	for deadline := time.Now().Add(recoveryTimeout); h.isRunning(); h.sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(h.ctx, pollTimeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			h.abortOnError(fmt.Sprintf("%s, within %v", action, recoveryTimeout), err)
		}
	}
}

func (h *harness) getStatus() (cluster status.Cluster) {
	h.waitUntil("get the status", func(ctx context.Context) (err error) {
		cluster, err = h.client.GetStatus(ctx)
		return err
	})
	return cluster
}

// getShards returns an entry for each shard even after an abort.
func (h *harness) getShards() placement {
	shards := make(placement, h.config.ShardCount)
	h.waitUntil("get the shards", func(ctx context.Context) error {
		reported, err := h.client.GetShards(ctx)
		copy(shards, reported)
		return err
	})
	return shards
}

// findNodes maps node IDs to indexes, and skips those that name no node.
func (h *harness) findNodes(ids ...string) (nodes []int) {
	for _, id := range ids {
		if node := h.cluster.FindNode(id); node >= 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// waitUntilReady waits until all nodes are up and every shard has three current replicas.
func (h *harness) waitUntilReady() {
	ctx, cancel := context.WithTimeout(h.ctx, recoveryTimeout)
	defer cancel()
	h.abortOnError("wait until the cluster is ready", h.cluster.WaitUntilReady(ctx))
	h.waitUntil("wait until all nodes are up", func(ctx context.Context) error {
		cluster, err := h.client.GetStatus(ctx)
		if index := slices.IndexFunc(cluster.Nodes, func(node status.Node) bool { return node.State != status.NodeUp }); index >= 0 {
			return fmt.Errorf("%s is %s", cluster.Nodes[index].ID, cluster.Nodes[index].State)
		} else if err == nil && !cluster.Ready {
			return fmt.Errorf("shards are %+v, problems %+v", cluster.Shards, cluster.Problems)
		}
		return err
	})
}

// waitUntilSettled also gives rebalancing up to Config.RebalanceWait to end, and returns the placement.
func (h *harness) waitUntilSettled() placement {
	h.waitUntilReady()
	version, start := h.getStatus().MapVersion, time.Now()
	for changed := start; h.isRunning() && time.Since(changed) < settledMapAge; h.sleep(pollInterval) {
		if time.Since(start) > h.config.RebalanceWait {
			h.logEvent("continuing although the map may still change")
			break
		}
		if current := h.getStatus().MapVersion; current != version {
			version, changed = current, time.Now()
		}
	}
	h.waitUntilReady()
	return h.getShards()
}

// collectLossReports keeps the reports seen so far, in case the status drops old ones.
func (h *harness) collectLossReports() {
	known := map[status.LossReport]bool{}
	for _, report := range h.losses.reports {
		known[report] = true
	}
	for _, report := range h.getStatus().LossReports {
		if !known[report] {
			h.losses.reports = append(h.losses.reports, report)
		}
	}
}

// probeShards writes to each of the shards, or to all for nil, until it is acknowledged or limit has
// passed since faultTime. It returns the time to the last acknowledgement, and the shards with none.
func (h *harness) probeShards(faultTime time.Time, limit time.Duration, shards []int) (slowest time.Duration, unwritable []int) {
	ctx, cancel := context.WithDeadline(h.ctx, faultTime.Add(limit))
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for shard := range h.config.ShardCount {
		if _, isListed := slices.BinarySearch(shards, shard); shards != nil && !isListed {
			continue
		}
		probes.Go(func() {
			start := time.Now()
			_, err := h.client.Put(ctx, h.probeAccounts[shard], "qshard.probe", "probe", nil)
			h.traffic.observeWrite(bench.WriteOutcome{Shard: shard, Scheduled: start, Completed: time.Now(), Err: err, IsProbe: true})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				slowest = max(slowest, time.Since(faultTime))
			} else if h.isRunning() {
				unwritable = append(unwritable, shard)
			}
		})
	}
	probes.Wait()
	slices.Sort(unwritable)
	return slowest, unwritable
}

// findProbeAccounts returns an account of each shard.
func findProbeAccounts(shardCount int) []string {
	accounts := make([]string, shardCount)
	for number, missingCount := 0, shardCount; missingCount > 0; number++ {
		account := fmt.Sprint("probe-", number)
		if shard := bench.SelectShard(account, shardCount); accounts[shard] == "" {
			accounts[shard] = account
			missingCount--
		}
	}
	return accounts
}

// waitUntilWritable returns the time from faultTime until each of the shards, or all for nil, has
// acknowledged a write.
func (h *harness) waitUntilWritable(faultTime time.Time, shards []int) time.Duration {
	slowest, unwritable := h.probeShards(faultTime, time.Since(faultTime)+recoveryTimeout, shards)
	if len(unwritable) > 0 {
		first := h.getShards()[unwritable[0]]
		h.abortOnError("write to every shard", fmt.Errorf("%d shards are unwritable after %v, such as %+v", len(unwritable), recoveryTimeout, first))
	}
	return slowest
}

// placement is a snapshot of all shards, by index.
type placement []status.Shard

// selectShards returns a sorted list that is not nil.
func (p placement) selectShards(matches func(status.Shard) bool) []int {
	shards := []int{}
	for index, shard := range p {
		if matches(shard) {
			shards = append(shards, index)
		}
	}
	return shards
}

func (p placement) selectOwnedBy(ids []string) []int {
	return p.selectShards(func(shard status.Shard) bool { return slices.Contains(ids, shard.Owner) })
}

func listReplicas(shard status.Shard) []string {
	return append([]string{shard.Owner}, shard.Followers...)
}

// removeIDs returns the IDs that are not in removed.
func removeIDs(ids, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(removed, id) })
}

// chooseShard settles the cluster and returns a random shard with its replicas: the owner, then the
// followers in random order. It focuses the recorded workload on the shards with the same owner.
func (h *harness) chooseShard() (shard status.Shard, replicas []int) {
	shards := h.waitUntilSettled()
	shard = shards[h.random.IntN(len(shards))]
	if replicas = h.findNodes(listReplicas(shard)...); len(replicas) != 3 {
		h.abortOnError("choose a shard", fmt.Errorf("the ready cluster has the shard %+v", shard))
		return shard, []int{0, 1, 2}
	}
	if h.random.IntN(2) == 0 {
		slices.Reverse(replicas[1:])
	}
	h.focusOn(shards.selectOwnedBy([]string{shard.Owner}))
	return shard, replicas
}

// focusOn gives the recorded workload time to build up history on the shards before a fault.
func (h *harness) focusOn(shards []int) {
	h.traffic.recorder.Focus(shards)
	h.sleep(time.Second)
}
