package dataset

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
	"github.com/wuhollow/qshard/internal/task"
)

// rollbackConcurrency is the default of 'qshard rollback'.
const rollbackConcurrency = 256

// RollbackCommand needs a part that no load has written.
type RollbackCommand struct {
	Shape        Shape           `embed:""`
	Part         Part            `embed:""`
	Connection   cli.ClientFlags `embed:""`
	AccountCount int             `default:"10000" help:"Accounts to damage."`
	Delay        time.Duration   `help:"Time between the damage and the rollback."`
}

// Run overwrites, deletes and adds a record in each account, rolls them back, and compares their exports.
func (c *RollbackCommand) Run(ctx context.Context) error {
	if err := c.Part.Check(c.Shape); err != nil {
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
	runStage := func(name string, visit func(context.Context, *Account) error) error {
		startTime := time.Now()
		err := task.Goroutines{}.RunParallel(ctx, len(accounts), rollbackConcurrency,
			func(ctx context.Context, index int) error {
				return visit(ctx, &accounts[index])
			})
		fmt.Printf("%s of %d accounts: %.1f s\n", name, len(accounts), time.Since(startTime).Seconds())
		return err
	}
	// The margin allows for the cluster's clock.
	intactTime := time.Now().Add(-2 * time.Second)
	if err := runStage("damage", func(ctx context.Context, a *Account) error {
		return damageAccount(ctx, cluster, a)
	}); err != nil {
		return err
	}
	if err := (task.Goroutines{}).Sleep(ctx, c.Delay); err != nil {
		return err
	}
	rollback, err := cluster.BeginRollback(ctx, client.RollbackOptions{At: intactTime})
	if err != nil {
		return err
	}
	if err := runStage("rollback", func(ctx context.Context, a *Account) error {
		_, err := rollback.Apply(ctx, a.GetName())
		return err
	}); err != nil {
		return err
	}
	return runStage("check", func(ctx context.Context, a *Account) error { return checkAccount(ctx, cluster, a) })
}

func (c *RollbackCommand) selectAccounts() (accounts []Account) {
	for index := uint32(0); int(index) < c.Shape.CountAccounts() && len(accounts) < c.AccountCount; index++ {
		if c.Part.Contains(c.Shape.GetShard(index)) {
			accounts = append(accounts, c.Shape.GetAccount(index))
		}
	}
	return accounts
}

// damageAccount overwrites a like, deletes the newest post and adds a follow. It reads nothing, so caches stay cold.
func damageAccount(ctx context.Context, cluster *client.Client, a *Account) error {
	likes, posts := a.GetCollection(Likes), a.GetCollection(Posts)
	follows, value := a.GetCollection(Follows), []byte("damaged")
	_, err := cluster.Write(ctx, client.Write{Account: a.GetName(), Operations: []client.Operation{
		{Collection: likes.Kind.String(), Key: likes.FormatKey(likes.GetKey(likes.RecordCount / 2)), Value: value},
		{Collection: posts.Kind.String(), Key: posts.FormatKey(posts.GetKey(posts.RecordCount - 1)), Delete: true},
		{Collection: follows.Kind.String(), Key: follows.FormatKey(follows.NewKey(time.Now())), Value: value},
	}})
	return err
}

// checkAccount compares an export with all of the account's records in the data set.
func checkAccount(ctx context.Context, cluster *client.Client, a *Account) error {
	expected, actual := map[client.RecordName]string{}, map[client.RecordName]string{}
	for kind := range KindCount {
		c := a.GetCollection(kind)
		for rank := range c.RecordCount {
			name := client.RecordName{Collection: kind.String(), Key: c.FormatKey(c.GetKey(rank))}
			expected[name] = string(c.AppendValue(nil, c.GetKey(rank)))
		}
	}
	for exported, err := range cluster.Export(ctx, a.GetName()) {
		if err != nil {
			return fmt.Errorf("export account %s: %w", a.GetName(), err)
		}
		actual[client.RecordName{Collection: exported.Collection, Key: exported.Key}] = string(exported.Value)
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the %d records of account %s differ from the expected %d",
			len(actual), a.GetName(), len(expected))
	}
	return nil
}
