package checker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// collectLossReports keeps the reports seen so far, in case the status drops old ones.
func (h *harness) collectLossReports() {
	h.losses.reports = mergeLossReports(h.losses.reports, h.GetStatus().LossReports)
}

// probeShards writes to each of the shards, or to all for nil, until it is acknowledged or limit has
// passed since faultTime. It returns the time to the last acknowledgement, and the shards with none.
func (h *harness) probeShards(
	faultTime time.Time, limit time.Duration, shards []int,
) (slowest time.Duration, unwritable []int) {
	ctx, cancel := context.WithDeadline(h.Context, faultTime.Add(limit))
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for shard := range h.config.ShardCount {
		if _, isListed := slices.BinarySearch(shards, shard); shards != nil && !isListed {
			continue
		}
		probes.Go(func() {
			start := time.Now()
			_, err := h.Client.Put(ctx, h.probeAccounts[shard], probeCollection, probeKey, nil)
			h.traffic.observeWrite(bench.WriteOutcome{
				Shard: shard, Scheduled: start, Completed: time.Now(), Err: err, IsProbe: true,
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				slowest = max(slowest, time.Since(faultTime))
			} else if h.IsRunning() {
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
	slowest, unwritable := h.probeShards(faultTime, time.Since(faultTime)+testcluster.RecoveryTimeout, shards)
	if len(unwritable) > 0 {
		first := h.GetShards()[unwritable[0]]
		h.AbortOnError("write to every shard", fmt.Errorf("%d shards are unwritable after %v, such as %+v",
			len(unwritable), testcluster.RecoveryTimeout, first))
	}
	return slowest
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
	shards := h.WaitUntilSettled()
	shard = shards[h.random.IntN(len(shards))]
	replicas = h.FindNodes(listReplicas(shard)...)
	if len(replicas) != 3 {
		h.AbortOnError("choose a shard", fmt.Errorf("the ready cluster has the shard %+v", shard))
		return shard, []int{0, 1, 2}
	}
	if h.random.IntN(2) == 0 {
		slices.Reverse(replicas[1:])
	}
	h.focusOn(shards.SelectOwnedBy([]string{shard.Owner}))
	return shard, replicas
}

// focusOn gives the recorded workload time to build up history on the shards before a fault.
func (h *harness) focusOn(shards []int) {
	h.traffic.recorder.Focus(shards)
	h.Sleep(time.Second)
}
