package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestScenario(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	err := runScenario(clustertest.Start(t, devcluster.Config{}).GetEndpoints()[0], &output)
	const expected = "alice: {DisplayName:Alice PostCount:1 FollowCount:0}\n  \"Hello, " +
		"world\"\nbob: {DisplayName: PostCount:0 FollowCount:1}\n" +
		"  timeline: alice wrote \"Hello, world\"\n"
	if err != nil || output.String() != expected {
		t.Errorf("the output is %q with error %v, expected %q", output.String(), err, expected)
	}
}

func TestCountsStayExactWhileTheOwnerIsKilled(t *testing.T) {
	t.Parallel()
	const writerCount, roundCount = 4, 10
	cluster, ctx := clustertest.Start(t, devcluster.Config{}), clustertest.NewContext(t)
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	placement, err := c.GetPlacement(ctx, "alice")
	if err != nil {
		t.Fatal(err)
	}
	ownerIndex := slices.IndexFunc(cluster.Nodes, func(node devcluster.NodeDescription) bool {
		return node.ID == placement.Owner
	})

	store := Store{c}
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for round := range roundCount {
				_, err := store.Post(ctx, "alice", "text")
				err = errors.Join(err, store.Follow(ctx, "alice", fmt.Sprint("user", round)))
				if writer == 0 && round == 1 {
					err = errors.Join(err, cluster.Signal(ownerIndex, syscall.SIGKILL))
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()

	profile, _, profileError := store.GetProfile(ctx, "alice")
	posts, listError := store.ListNewestPosts(ctx, "alice", 1000)
	expected := Profile{PostCount: writerCount * roundCount, FollowCount: roundCount}
	if err := errors.Join(profileError, listError); err != nil ||
		profile != expected || len(posts) != expected.PostCount {
		t.Errorf("the profile is %+v with %d posts and error %v, expected %+v", profile, len(posts), err, expected)
	}
}
