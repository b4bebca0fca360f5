package rebuild

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/task"
)

const backupURL, restoredURL = "s3://qshard/backup", "s3://qshard/restored"

var errInterrupted = errors.New("the test has interrupted the run")

// content has the values of each account by key. All records are in one collection.
type content map[string]map[string]string

type testCluster struct {
	*devcluster.Cluster
	t         *testing.T
	client    *client.Client
	startTime time.Time
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, nodeArguments ...string) *testCluster {
	c := &testCluster{t: t, Cluster: clustertest.Start(t,
		devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 2, NodeArguments: nodeArguments})}
	c.connect()
	c.startTime = time.Now()
	return c
}

func (c *testCluster) connect() {
	connected, err := client.New(client.Options{Endpoints: c.GetEndpoints()})
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { _ = connected.Close() })
	c.client = connected
}

// write puts each "KEY=VALUE", and deletes each "KEY".
func (c *testCluster) write(account string, changes ...string) {
	c.t.Helper()
	for chunk := range slices.Chunk(changes, maxBatchOperationCount) {
		write := client.Write{Account: account}
		for _, change := range chunk {
			operation := client.Operation{Collection: "c", Key: change, Delete: true}
			if key, value, isPut := strings.Cut(change, "="); isPut {
				operation = client.Operation{Collection: "c", Key: key, Value: []byte(value)}
			}
			write.Operations = append(write.Operations, operation)
		}
		_, err := c.client.Write(clustertest.NewContext(c.t), write)
		requireSuccess(c.t, err)
	}
}

func (c *testCluster) deleteAccount(account string) {
	c.t.Helper()
	_, err := c.client.DeleteAccount(clustertest.NewContext(c.t), account)
	requireSuccess(c.t, err)
}

func (c *testCluster) exportAll() content {
	c.t.Helper()
	ctx, accounts := clustertest.NewContext(c.t), content{}
	for account, err := range c.client.Accounts(ctx) {
		requireSuccess(c.t, err)
		accounts[account.Name] = map[string]string{}
		for stored, err := range c.client.Export(ctx, account.Name) {
			requireSuccess(c.t, err)
			accounts[account.Name][stored.Key] = string(stored.Value)
		}
	}
	return accounts
}

func (c *testCluster) expectContent(expected content) {
	c.t.Helper()
	if actual := c.exportAll(); !maps.EqualFunc(actual, expected, maps.Equal) {
		c.t.Fatalf("the cluster has %.2000v, expected %.2000v", actual, expected)
	}
}

// waitForFlush returns once the bucket has all acknowledged writes.
func (c *testCluster) waitForFlush() {
	c.t.Helper()
	options := client.ChangeOptions{Since: c.startTime}
	for _, err := range c.client.CatchUpChanges(clustertest.NewContext(c.t), options, clustertest.Timeout) {
		requireSuccess(c.t, err)
	}
}

func (c *testCluster) startRestoredCopy() *testCluster {
	c.t.Helper()
	c.backUp()
	return c.restore(restoredURL)
}

func (c *testCluster) backUp() {
	c.t.Helper()
	c.waitForFlush()
	c.runCommand("backup", "--bucket", devcluster.DefaultBucketURL, "--bucket-endpoint", c.Bucket.URL,
		"--to", backupURL)
}

// restore starts a cluster at url from the newest backup of c.
func (c *testCluster) restore(url string, flags ...string) *testCluster {
	c.t.Helper()
	c.runCommand(append([]string{"restore", "--from", backupURL, "--from-endpoint", c.Bucket.URL, "--to", url},
		flags...)...)
	return startCluster(c.t, "--bucket", url, "--bucket-endpoint", c.Bucket.URL)
}

func (c *testCluster) runCommand(arguments ...string) {
	c.t.Helper()
	command := exec.CommandContext(clustertest.NewContext(c.t), clustertest.GetBinary(c.t), arguments...)
	command.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID="+servertest.Credential, "AWS_SECRET_ACCESS_KEY="+servertest.Credential)
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%s: %v: %s", arguments[0], err, output)
	}
}

// openStore returns the objects of a cluster that was not restored.
func (c *testCluster) openStore() bucket.Client {
	return bucket.Client{Runtime: task.Goroutines{}, Store: servertest.OpenStore(c.t,
		s3store.Config{URL: devcluster.DefaultBucketURL, Endpoint: c.Bucket.URL})}
}

// restartAround ends all nodes with signal, and calls change before they start again.
func (c *testCluster) restartAround(signal syscall.Signal, change func()) {
	c.t.Helper()
	for index := range c.Nodes {
		requireSuccess(c.t, c.Signal(index, signal))
	}
	for index := range c.Nodes {
		_ = c.WaitForExit(clustertest.NewContext(c.t), index)
	}
	change()
	for index := range c.Nodes {
		requireSuccess(c.t, c.Restart(index))
	}
}

// newAccountUpdater returns a function that runs a rebuild from damaged for one account.
func (c *testCluster) newAccountUpdater(damaged *testCluster) (*Job, func(string, interceptFunc) error) {
	ctx := clustertest.NewContext(c.t)
	job := &Job{
		Damaged: damaged.client, Restored: c.client, Timeout: clustertest.Timeout,
		OnDamaged: func(account string, _ bool, cause error) { c.t.Errorf("%q is damaged: %v", account, cause) },
	}
	requireSuccess(c.t, job.checkClusters(ctx))
	return job, func(account string, intercept interceptFunc) error {
		job.writer = interceptor{c.client.NewLossTracker(), intercept}
		revision, err := job.getRevision(ctx, job.Restored, account)
		requireSuccess(c.t, err)
		return job.updateAccount(ctx, client.Account{Name: account, Revision: revision})
	}
}

// interceptor gives each write of a run to intercept, with a function that sends it.
type interceptor struct {
	*client.LossTracker
	intercept interceptFunc
}

type interceptFunc func(write client.Write, send func() error) error

func (i interceptor) Write(ctx context.Context, write client.Write) (revision client.Revision, _ error) {
	err := i.intercept(write, func() (err error) {
		revision, err = i.LossTracker.Write(ctx, write)
		return err
	})
	return revision, err
}

func sendWrite(_ client.Write, send func() error) error { return send() }

func refuseWrite(client.Write, func() error) error { return errInterrupted }

// rebuildFrom returns the sorted names of the damaged accounts.
func (c *testCluster) rebuildFrom(damaged *testCluster, intercept interceptFunc) (names []string, _ error) {
	job := &Job{
		Damaged: damaged.client, Restored: c.client, Timeout: clustertest.Timeout, Concurrency: 1,
		OnDamaged:        func(account string, _ bool, _ error) { names = append(names, account) },
		OnUncopiedGroups: func(cause error) { c.t.Log(cause) },
	}
	_, err := job.runWithWriter(clustertest.NewContext(c.t), interceptor{c.client.NewLossTracker(), intercept})
	slices.Sort(names)
	return names, err
}

// rebuildInSteps ends each run at its first write, whose reply is lost, and calls check after each.
func (c *testCluster) rebuildInSteps(damaged *testCluster, check func(client.Write)) (names []string) {
	c.t.Helper()
	const maxStepCount = 50
	for range maxStepCount {
		var applied *client.Write
		names, err := c.rebuildFrom(damaged, func(write client.Write, send func() error) error {
			if applied != nil {
				return errInterrupted
			}
			if err := send(); err != nil {
				return err
			}
			applied = &write
			return errInterrupted
		})
		if !errors.Is(err, errInterrupted) {
			requireSuccess(c.t, err)
			return names
		}
		check(*applied)
	}
	c.t.Fatalf("%d runs of one write each have not completed the copy", maxStepCount)
	return nil
}
