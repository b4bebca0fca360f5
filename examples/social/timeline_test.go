package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestFollowerWithTheLongestNameGetsATimeline(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 2}), clustertest.NewContext(t)
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	store, follower := Store{c}, strings.Repeat("u", record.MaxAccountBytes)
	_, err = store.Post(ctx, "alice", "text")
	err = errors.Join(err, store.Follow(ctx, follower, "alice"), store.UpdateTimelines(ctx, time.Unix(1, 0)))
	posts, readErr := store.ReadTimeline(ctx, follower, 10)
	if err := errors.Join(err, readErr); err != nil || !slices.Equal(posts, []TimelinePost{{"alice", "text"}}) {
		t.Errorf("the timeline is %v with error %v, expected the post of alice", posts, err)
	}
}
