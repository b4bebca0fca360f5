package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

const backlogCount = 20

var namedSincePattern = regexp.MustCompile(`with since (\S+Z)`)

// replacedConsumers are a group and a consumer with a cursor file, whose cluster is about to be replaced.
type replacedConsumers struct {
	cursorPath string
	// pending has the values of the writes that neither has got.
	pending []string
}

// startLaggingConsumers leaves both behind on one account, after they have got a later write of another.
func (f *fixture) startLaggingConsumers() *replacedConsumers {
	ctx, c := clustertest.NewContext(f.t), &replacedConsumers{cursorPath: filepath.Join(f.t.TempDir(), "cursor")}
	f.runCommand("", "changes", "--cursor-file", c.cursorPath).expectSuccess()
	f.runCommand("", "changes", "--group=search").expectSuccess()
	f.runCommand("", "changes", "--group=filtered", "--account-prefix=busy").expectSuccess()
	put := func(account, value string) {
		_, err := f.client.Put(ctx, account, "c", "k", []byte(value))
		requireSuccess(f.t, err)
	}
	for index := range backlogCount {
		c.pending = append(c.pending, fmt.Sprintf("backlog%02d", index))
		put("busy", c.pending[index])
	}
	quiet := "quiet"
	for f.getPlacement(quiet).Shard == f.getPlacement("busy").Shard {
		quiet += "+"
	}
	put(quiet, "recent")
	// The lease on the backlog is never committed.
	for seenCount := 0; seenCount < 2; seenCount++ {
		page, err := f.client.PollGroup(ctx, "search", client.GroupOptions{Wait: time.Minute, LeaseDuration: time.Hour})
		requireSuccess(f.t, err)
		if page.Changes[0].Account == quiet {
			requireSuccess(f.t, f.client.CommitGroup(ctx, "search", page.Lease))
		}
	}
	return c
}

// restartOn follows "After a switchover or a restore" of the manual's page on the change stream, while a supervisor
// keeps starting the group's consumer.
func (c *replacedConsumers) restartOn(f *fixture) {
	findMissing := func(output string) error {
		for _, value := range c.pending {
			if !strings.Contains(output, value) {
				return fmt.Errorf("%s is missing from %.2000s", value, output)
			}
		}
		return nil
	}
	expired := f.runCommand("", "changes", "--cursor-file", c.cursorPath)
	expired.expectFailure("cursor_expired")
	match := namedSincePattern.FindStringSubmatch(expired.errorOutput)
	if match == nil {
		f.t.Fatalf("the error names no time: %s", expired.errorOutput)
	}
	requireSuccess(f.t, os.Remove(c.cursorPath))
	requireSuccess(f.t,
		findMissing(f.runCommand("", "changes", "--cursor-file", c.cursorPath, "--since", match[1]).expectSuccess()))

	c.restartFilteredGroupTwice(f)

	f.runCommand("", "changes", "--group=search").expectFailure("delete it")
	ctx, stopSupervisor := context.WithCancel(f.t.Context())
	var supervisor sync.WaitGroup
	defer supervisor.Wait()
	defer stopSupervisor()
	var mutex sync.Mutex
	var delivered strings.Builder
	supervisor.Go(func() {
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			err := f.client.ConsumeGroup(ctx, "search", client.GroupOptions{}, func(page client.GroupPage) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, change := range page.Changes {
					for _, operation := range change.Operations {
						delivered.Write(operation.Value)
					}
				}
				return nil
			})
			if ctx.Err() == nil && !errors.Is(err, client.ErrCursorExpired) {
				f.t.Errorf("the consumer ended with %v", err)
			}
		}
	})
	f.runCommand("", "group", "search", "--delete").expectSuccess()
	clustertest.WaitUntil(f.t, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		return findMissing(delivered.String())
	})
}

// restartFilteredGroupTwice has two consumers obey the group's error, the second after the first has polled again.
func (c *replacedConsumers) restartFilteredGroupTwice(f *fixture) {
	f.runCommand("", "changes", "--group=filtered").expectFailure("--restart")
	f.runCommand("", "group", "filtered", "--restart").expectSuccess()
	ctx := clustertest.NewContext(f.t)
	first, err := f.client.PollGroup(ctx, "filtered", client.GroupOptions{Limit: 1, Wait: time.Minute})
	requireSuccess(f.t, err)
	requireSuccess(f.t, f.client.RestartGroup(ctx, "filtered"))
	requireSuccess(f.t, f.client.CommitGroup(ctx, "filtered", first.Lease))
	output := f.runCommand("", "changes", "--group=filtered").expectSuccess()
	if strings.Count(output, "backlog") != backlogCount-1 || strings.Contains(output, "recent") {
		f.t.Fatalf("expected only the backlog after its first write, got %.2000s", output)
	}
}

func TestConsumersSkipNothingAcrossASwitchover(t *testing.T) {
	source := startFixture(t, followedConfig)
	standby := source.startStandby(followedConfig)
	standby.waitForStandbyState(status.StandbyFollowing)
	consumers := source.startLaggingConsumers()
	standby.switchOverWhenReady()
	consumers.restartOn(standby)
}

func TestRestartedGroupWaitsForALeaseOfTheSource(t *testing.T) {
	source := startFixture(t, followedConfig)
	config := followedConfig
	config.ShardCount *= 2
	standby := source.startStandby(config)
	standby.waitForStandbyState(status.StandbyFollowing)
	ctx, options := clustertest.NewContext(t), client.GroupOptions{PartitionCount: 3, LeaseDuration: time.Hour}
	_, err := source.client.PollGroup(ctx, "search", options)
	requireSuccess(t, err)
	source.runCommand("", "put", "alice", "c", "k", "v").expectSuccess()
	for options.Wait = time.Minute; ; {
		page, err := source.client.PollGroup(ctx, "search", options)
		if requireSuccess(t, err); page.Lease != "" {
			break
		}
	}
	standby.switchOverWhenReady()
	standby.runCommand("", "group", "search", "--restart").expectSuccess()
	group, err := standby.client.GetGroup(ctx, "search")
	requireSuccess(t, err)
	for index, partition := range group.Partitions {
		if !partition.IsLeased {
			t.Errorf("partition %d is free, although it may now have the leased page's accounts", index)
		}
	}
}

func TestSwitchoverRightAfterTheCopyNeedsForceIfItWouldExpireAGroup(t *testing.T) {
	source := startFixture(t, followedConfig)
	source.runCommand("", "changes", "--group=search").expectSuccess()
	source.writeToAccounts(32)
	source.waitForTables()
	source.runCommand("", "changes", "--group=search").expectSuccess()
	standby := source.startFollowingStandby(followedConfig.ShardCount)
	clustertest.WaitUntil(t, func() error {
		// Another refusal may come first.
		_, err := standby.client.SwitchOver(clustertest.NewContext(t), false)
		requireError(t, err, client.ErrConditionFailed)
		if !strings.Contains(err.Error(), "consumer groups could not be restarted") {
			return err
		}
		return nil
	})
	source.writeToAccounts(1)
	clustertest.WaitUntil(t, func() error {
		return dropResult(standby.client.SwitchOver(clustertest.NewContext(t), true))
	})
}

func TestGroupThatIsNewerThanTheStandbyRestartsAfterAPromptSwitchover(t *testing.T) {
	source := startFixture(t, followedConfig)
	source.writeToAccounts(32)
	source.waitForTables()
	standby := source.startFollowingStandby(followedConfig.ShardCount)
	source.runCommand("", "changes", "--group=search").expectSuccess()
	standby.switchOverWhenReady()
	standby.waitForPrimaryCheck(http.StatusOK)
	standby.writeToAccounts(32)
	knownbug.ExpectIntermittentFailure(t, "prompt-switchover-expires-groups", "precedes the retained history",
		standby.client.RestartGroup(clustertest.NewContext(t), "search"))
}

func TestConsumersSkipNothingAcrossAMoveToAnotherBucket(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	consumers := f.startLaggingConsumers()
	backUp := func() {
		f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
			"--to", "s3://qshard/backup").expectSuccess()
	}
	backUp()
	// This stands for the deletes of expired records, which owners log until they stop.
	f.runCommand("", "put", "late", "c", "k", "unseen").expectSuccess()
	consumers.pending = append(consumers.pending, "unseen")
	for index := range f.Nodes {
		requireSuccess(t, f.Signal(index, syscall.SIGTERM))
	}
	for index := range f.Nodes {
		requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), index))
	}
	backUp()
	f.runCommand("", "restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL, "--to", restoredURL).
		expectSuccess()
	config := backupSourceConfig
	config.NodeArguments = []string{"--bucket", restoredURL, "--bucket-endpoint", f.Bucket.URL}
	consumers.restartOn(newFixture(t, clustertest.Start(t, config)))
}
