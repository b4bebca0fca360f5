package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/task"
)

// rollbackConcurrency is the default of 'qshard rollback'.
const rollbackConcurrency = 256

// rollbackCommand needs a range of shards that no load has written.
type rollbackCommand struct {
	Size         Size            `embed:""`
	Range        ShardRange      `embed:""`
	Connection   cli.ClientFlags `embed:""`
	AccountCount int             `default:"10000" help:"Accounts to damage."`
	Delay        time.Duration   `help:"Time between the damage and the rollback."`
}

func (c *rollbackCommand) Run(ctx context.Context) error {
	if err := c.Range.check(c.Size); err != nil {
		return err
	}
	options, err := c.Connection.Options()
	if err != nil {
		return err
	}
	cluster, err := client.New(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	accounts := c.selectAccounts()
	runStage := func(name string, visit func(context.Context, *account) error) error {
		startTime := time.Now()
		err := task.Goroutines{}.RunParallel(ctx, len(accounts), rollbackConcurrency, func(ctx context.Context, index int) error {
			return visit(ctx, &accounts[index])
		})
		report("%s of %d accounts: %.1f s", name, len(accounts), time.Since(startTime).Seconds())
		return err
	}
	// The margin allows for the cluster's clock.
	intactTime := time.Now().Add(-2 * time.Second)
	if err := runStage("damage", func(ctx context.Context, a *account) error { return damageAccount(ctx, cluster, a) }); err != nil {
		return err
	}
	if err := (task.Goroutines{}).Sleep(ctx, c.Delay); err != nil {
		return err
	}
	rollback, err := cluster.BeginRollback(ctx, client.RollbackOptions{At: intactTime})
	if err != nil {
		return err
	}
	if err := runStage("rollback", func(ctx context.Context, a *account) error {
		_, err := rollback.Apply(ctx, a.getName())
		return err
	}); err != nil {
		return err
	}
	return runStage("check", func(ctx context.Context, a *account) error { return checkAccount(ctx, cluster, a) })
}

func (c *rollbackCommand) selectAccounts() (accounts []account) {
	for index := uint32(0); int(index) < c.Size.countAccounts() && len(accounts) < c.AccountCount; index++ {
		if c.Range.contains(getShard(index, c.Size.countShards()), c.Size.countShards()) {
			accounts = append(accounts, getAccount(index))
		}
	}
	return accounts
}

func (a *account) getName() string { return string(appendAccountName(nil, a.index)) }

func (a *account) getRecordName(recordIndex int) client.RecordName {
	return client.RecordName{Collection: a.getCollection(recordIndex).String(), Key: string(appendKey(nil, a.getTimeUs(recordIndex)))}
}

// damageAccount overwrites a random record, deletes the newest and adds one. It reads nothing, so caches stay cold.
func damageAccount(ctx context.Context, cluster *client.Client, a *account) error {
	write, newestIndex := client.Write{Account: a.getName()}, a.recordCount-1
	for _, index := range slices.Compact([]int{int(hashPair(a.index, -5) % uint64(a.recordCount)), newestIndex, a.recordCount}) {
		name := a.getRecordName(index)
		operation := client.Operation{Collection: name.Collection, Key: name.Key, Delete: index == newestIndex}
		if !operation.Delete {
			operation.Value = []byte("damaged")
		}
		write.Operations = append(write.Operations, operation)
	}
	_, err := cluster.Write(ctx, write)
	return err
}

// checkAccount compares an export with all of the account's records in the data set.
func checkAccount(ctx context.Context, cluster *client.Client, a *account) error {
	expected, actual := map[client.RecordName]string{}, map[client.RecordName]string{}
	for index := range a.recordCount {
		expected[a.getRecordName(index)] = string(appendValue(nil, a.index, a.getCollection(index), a.getTimeUs(index)))
	}
	for exported, err := range cluster.Export(ctx, a.getName()) {
		if err != nil {
			return fmt.Errorf("export account %s: %w", a.getName(), err)
		}
		actual[client.RecordName{Collection: exported.Collection, Key: exported.Key}] = string(exported.Value)
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the %d records of account %s differ from the expected %d", len(actual), a.getName(), len(expected))
	}
	return nil
}
