package storagesteps

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

func (r *runner) writeProbe(ctx context.Context, account string) error {
	_, err := r.Client.Put(ctx, account, scratchCollection, "probe", nil)
	return err
}

// listOwnedAccounts returns one account for each shard that a node owns.
func (r *runner) listOwnedAccounts(ctx context.Context, nodeIndex int) (owned []string, err error) {
	shards, err := r.Client.GetShards(ctx)
	accounts := r.listShardAccounts()
	for _, shard := range shards {
		if shard.Owner == r.Processes.Nodes[nodeIndex].ID {
			owned = append(owned, accounts[shard.Shard])
		}
	}
	if err == nil && len(owned) == 0 {
		err = errors.New("the node owns no shard")
	}
	return owned, err
}

// measureFailover kills three nodes in turn, and times a write to each of their shards.
func (r *runner) measureFailover(ctx context.Context) error {
	for _, nodeIndex := range []int{0, r.Options.NodeCount / 2, r.Options.NodeCount - 1} {
		r.WaitUntilSettled()
		accounts, err := r.listOwnedAccounts(ctx, nodeIndex)
		if err != nil {
			return err
		}
		r.SignalNodes(syscall.SIGKILL, nodeIndex)
		err = r.reportCalls(ctx, "write after SIGKILL of "+r.Processes.Nodes[nodeIndex].ID, len(accounts), unpaced,
			func(ctx context.Context, index int) error {
				return r.writeProbe(ctx, accounts[index])
			})
		if err != nil {
			return err
		}
		r.RestartNodes(nodeIndex)
		r.WaitUntilReady()
	}
	return nil
}

func (r *runner) measureRestart(ctx context.Context) error {
	r.StopGracefully(r.ListNodes()...)
	return r.measureColdStart(ctx)
}

// measureCrash waits for the flush deadline only, so the start must replay all that has no checkpoint.
func (r *runner) measureCrash(ctx context.Context) error {
	r.Sleep(guarantee.FlushDeadline)
	r.SignalNodes(syscall.SIGKILL, r.ListNodes()...)
	return r.measureColdStart(ctx)
}

// measureColdStart starts all nodes, and times a write and then a read on every shard.
func (r *runner) measureColdStart(ctx context.Context) error {
	accounts, startedAt := r.listShardAccounts(), time.Now()
	r.RestartNodes(r.ListNodes()...)
	err := r.reportCalls(ctx, "write to every shard", r.Options.ShardCount, unpaced,
		func(ctx context.Context, index int) error {
			return r.writeProbe(ctx, accounts[index])
		})
	if err != nil {
		return err
	}
	err = r.reportCalls(ctx, "read of every shard", r.Options.ShardCount, unpaced,
		func(ctx context.Context, index int) error {
			return r.readRecord(ctx, accounts[index], rand.N(r.Records))
		})
	servedAfter := time.Since(startedAt)
	if err := errors.Join(err, r.Processes.WaitUntilReady(ctx)); err != nil {
		return err
	}
	r.LogEvent("every shard has served both after %.1f s, and the cluster is ready after %.1f s",
		servedAfter.Seconds(), time.Since(startedAt).Seconds())
	return nil
}
