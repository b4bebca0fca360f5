package checker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const markedCollection, markedKey = "qshard.marked", "marked"

// markedRecord is the only record of its account, with a value that can be found in cache files.
type markedRecord struct {
	*harness
	account       string
	value, marker []byte
}

func checkpointAndEraseOften(c *Config) {
	c.prependArguments("--checkpoint-age=5s", "--erasure-delay=30s")
}

func runSuccessorCaches(h *harness) {
	h.createMarkedRecord("damaged-successor").checkDamagedSuccessor()
	h.createMarkedRecord("stale-successor").checkStaleSuccessor()
	h.createMarkedRecord(sequential.FormatProbeName("erased-on-successor")).checkErasure()
}

func (h *harness) createMarkedRecord(account string) *markedRecord {
	h.WaitUntilSettled()
	r := &markedRecord{harness: h, account: account}
	r.putNewValue()
	return r
}

func (r *markedRecord) checkDamagedSuccessor() {
	successor := r.waitForCachedValue(r.getShard().Followers...)
	r.AddMeasurement(r.account+": damaged files", "%d", r.CorruptCache(successor))
	r.checkFailoverTo(successor)
}

func (r *markedRecord) checkStaleSuccessor() {
	successor := r.waitForCachedValue(r.getShard().Followers...)
	r.StopGracefully(successor)
	r.putNewValue()
	r.waitForCachedValue(r.getShard().Owner)
	r.RestartNodes(successor)
	r.WaitUntilReady()
	r.WaitUntil("make the successor a follower again", func(context.Context) error {
		id, followers := r.Processes.Nodes[successor].ID, r.getShard().Followers
		if !slices.Contains(followers, id) {
			return fmt.Errorf("the followers are %q, expected %s among them", followers, id)
		}
		return nil
	})
	r.checkFailoverTo(successor)
}

func (r *markedRecord) checkErasure() {
	r.waitForCachedValue(r.getShard().Followers...)
	deletion, err := r.Client.DeleteAccount(r.Context, r.account)
	r.AbortOnError("delete "+r.account, err)
	r.WaitUntil("erase "+r.account, func(ctx context.Context) error {
		isErased, err := r.Client.IsErased(ctx, r.account, deletion)
		if err == nil && !isErased {
			return errors.New("the erasure is unfinished")
		}
		return err
	})
	for _, node := range r.ListNodes() {
		paths := r.listMarkedFiles(node)
		if len(paths) > 0 && r.IsRunning() {
			r.AddViolation(verdict.Safety, "%q have a record of the erased account %s", paths, r.account)
		}
	}
}

// checkFailoverTo kills the owner, and requires the newest value from a read and then on the successor's disk.
func (r *markedRecord) checkFailoverTo(successor int) {
	owner := r.FindNodes(r.getShard().Owner)
	t := r.beginDeathTrial(r.account, owner, func() time.Time { return r.SignalNodes(syscall.SIGKILL, owner...) })
	t.checkTakeover(takeoverDeadline)
	var found client.Record
	r.WaitUntil("read "+r.account, func(ctx context.Context) (err error) {
		found, err = r.Client.Get(ctx, r.account, markedCollection, markedKey)
		return err
	})
	if !bytes.Equal(found.Value, r.value) && r.IsRunning() {
		r.AddViolation(verdict.Safety, "a read of %s returned another value than the last one written", r.account)
	}
	r.AddMeasurement(r.account+": the successor took over", "%t", r.getShard().Owner == r.Processes.Nodes[successor].ID)
	r.waitForCachedValue(r.Processes.Nodes[successor].ID)
	t.resolve(0, func() { r.RestartNodes(owner...) })
}

func (r *markedRecord) getShard() status.Shard {
	return r.GetShards()[bench.SelectShard(r.account, r.config.ShardCount)]
}

func (r *markedRecord) putNewValue() {
	r.value, r.marker = testcluster.NewMarkedValue()
	r.WaitUntil("write "+r.account, func(ctx context.Context) error {
		_, err := r.Client.Put(ctx, r.account, markedCollection, markedKey, r.value)
		return err
	})
}

func (r *markedRecord) listMarkedFiles(node int) []string {
	paths, err := testcluster.ListMarkedFiles(r.Processes.Nodes[node].CacheDirectory, r.marker)
	r.AbortOnError("read a cache", err)
	return paths
}

// waitForCachedValue returns the first of the nodes that has the value on its disk.
func (r *markedRecord) waitForCachedValue(ids ...string) (node int) {
	r.WaitUntil("cache the record of "+r.account, func(context.Context) error {
		for _, node = range r.FindNodes(ids...) {
			if len(r.listMarkedFiles(node)) > 0 {
				return nil
			}
		}
		return fmt.Errorf("none of %q has it on its disk", ids)
	})
	return node
}
