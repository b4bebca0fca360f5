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

func startTimelineStore(t *testing.T) Store {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 2})
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return Store{c}
}

func TestFollowerWithTheLongestNameGetsATimeline(t *testing.T) {
	t.Parallel()
	store, follower := startTimelineStore(t), strings.Repeat("u", record.MaxAccountBytes)
	ctx := clustertest.NewContext(t)
	_, err := store.Post(ctx, "alice", "text")
	err = errors.Join(err, store.Follow(ctx, follower, "alice"), store.UpdateTimelines(ctx, time.Unix(1, 0)))
	posts, readErr := store.ReadTimeline(ctx, follower, 10)
	if err := errors.Join(err, readErr); err != nil || !slices.Equal(posts, []TimelinePost{{"alice", "text"}}) {
		t.Errorf("the timeline is %v with error %v, expected the post of alice", posts, err)
	}
}

func TestDeletionEndsOnlyTheUsersOwnFollows(t *testing.T) {
	t.Parallel()
	for deletedUser, expected := range map[string][]TimelinePost{"author": {{"author", "text"}}, "follower": nil} {
		store, ctx := startTimelineStore(t), clustertest.NewContext(t)
		err := errors.Join(store.Follow(ctx, "follower", "author"), store.UpdateTimelines(ctx, time.Unix(1, 0)))
		_, deleteErr := store.client.DeleteAccount(ctx, deletedUser)
		err = errors.Join(err, deleteErr, store.UpdateTimelines(ctx, time.Unix(1, 0)))
		_, postErr := store.Post(ctx, "author", "text")
		err = errors.Join(err, postErr, store.UpdateTimelines(ctx, time.Unix(1, 0)))
		posts, readErr := store.ReadTimeline(ctx, "follower", 10)
		if err := errors.Join(err, readErr); err != nil || !slices.Equal(posts, expected) {
			t.Errorf("after the %s's deletion, the timeline is %v (%v), expected %v", deletedUser, posts, err, expected)
		}
	}
}
