package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"
)

func (r *rig) writeProbe(ctx context.Context, account string) error {
	_, err := r.client.Put(ctx, account, scratchCollection, "probe", nil)
	return err
}

// listOwnedAccounts returns one account for each shard that a node owns.
func (r *rig) listOwnedAccounts(ctx context.Context, nodeIndex int) (owned []string, err error) {
	shards, err := r.client.GetShards(ctx)
	accounts := r.listShardAccounts()
	for _, shard := range shards {
		if shard.Owner == r.cluster.Nodes[nodeIndex].ID {
			owned = append(owned, accounts[shard.Shard])
		}
	}
	if err == nil && len(owned) == 0 {
		err = errors.New("the node owns no shard")
	}
	return owned, err
}

// waitForStillMap waits until the rebalancing after a restart has ended.
func (r *rig) waitForStillMap(ctx context.Context) error {
	const stillPeriod = 5 * time.Second
	for previousVersion := uint64(0); ; {
		cluster, err := r.client.GetStatus(ctx)
		if err != nil || cluster.MapVersion == previousVersion {
			return err
		}
		previousVersion = cluster.MapVersion
		if err := sleep(ctx, stillPeriod); err != nil {
			return err
		}
	}
}

// measureFailover kills three nodes in turn, and times a write to each of their shards.
func (r *rig) measureFailover(ctx context.Context) error {
	for _, nodeIndex := range []int{0, r.Nodes / 2, r.Nodes - 1} {
		if err := r.waitForStillMap(ctx); err != nil {
			return err
		}
		accounts, err := r.listOwnedAccounts(ctx, nodeIndex)
		if err != nil {
			return err
		}
		if err := r.cluster.Signal(nodeIndex, syscall.SIGKILL); err != nil {
			return err
		}
		err = r.reportCalls(ctx, "write after SIGKILL of "+r.cluster.Nodes[nodeIndex].ID, len(accounts), unpaced, func(ctx context.Context, index int) error {
			return r.writeProbe(ctx, accounts[index])
		})
		if err := errors.Join(err, r.cluster.Restart(nodeIndex), r.cluster.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) measureRestart(ctx context.Context) error {
	return r.measureColdStart(ctx, syscall.SIGTERM)
}

// measureCrash waits for the flush deadline only, so the start must replay all that has no checkpoint.
func (r *rig) measureCrash(ctx context.Context) error {
	if err := sleep(ctx, 5*time.Second); err != nil {
		return err
	}
	return r.measureColdStart(ctx, syscall.SIGKILL)
}

// measureColdStart ends all nodes, and times a write and then a read on every shard from their restart.
func (r *rig) measureColdStart(ctx context.Context, signal syscall.Signal) error {
	for index := range r.Nodes {
		if err := r.cluster.Signal(index, signal); err != nil {
			return err
		}
	}
	for index := range r.Nodes {
		if err := r.cluster.WaitForExit(ctx, index); err != nil && signal != syscall.SIGKILL {
			return err
		}
	}
	accounts, startedAt := r.listShardAccounts(), time.Now()
	for index := range r.Nodes {
		if err := r.cluster.Restart(index); err != nil {
			return err
		}
	}
	err := r.reportCalls(ctx, "write to every shard", r.Shards, unpaced, func(ctx context.Context, index int) error {
		return r.writeProbe(ctx, accounts[index])
	})
	if err != nil {
		return err
	}
	err = r.reportCalls(ctx, "read of every shard", r.Shards, unpaced, func(ctx context.Context, index int) error {
		return r.readRecord(ctx, accounts[index], rand.N(r.Records))
	})
	servedAfter := time.Since(startedAt)
	if err := errors.Join(err, r.cluster.WaitUntilReady(ctx)); err != nil {
		return err
	}
	report("every shard has served both after %.1f s, and the cluster is ready after %.1f s", servedAfter.Seconds(), time.Since(startedAt).Seconds())
	return nil
}
