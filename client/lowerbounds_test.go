package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// serveLowerBound opens shard 0, and gives bound for shard 1 unless its NextIndex is 0.
func serveLowerBound(bound change.Position) func(*wiretest.Request) {
	return func(request *wiretest.Request) {
		section := change.Section{End: bound}
		if parsed, _ := change.ParseRequest(request.Body, scriptedShardCount); !parsed.IsForLowerBounds() {
			section.End = change.Position{NextIndex: 1}
		} else if bound.NextIndex == 0 {
			section.State, section.Failure = change.Failed, record.Errorf(record.CodeUnavailable, "scripted")
		}
		replyWithSection(request, section)
	}
}

func TestCursorForNowStartsStalledShardAtHighestLowerBound(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		cluster.Announce(cluster.AssignShards(0, 1))
		cluster.Nodes[1].SetPaused(true)
		cluster.Nodes[0].SetHandler(serveLowerBound(change.Position{Shard: 1}))
		cluster.Nodes[2].SetHandler(serveLowerBound(change.Position{Shard: 1}))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := c.ReadChanges(ctx, client.ChangeOptions{})
		expectError(t, err, client.ErrUnavailable)

		cluster.Nodes[0].SetHandler(serveLowerBound(change.Position{Shard: 1, NextIndex: 5, OpeningEpoch: 1}))
		cluster.Nodes[2].SetHandler(serveLowerBound(change.Position{Shard: 1, NextIndex: 9, OpeningEpoch: 1}))
		page, err := c.ReadChanges(t.Context(), client.ChangeOptions{})
		expectError(t, err)
		cluster.Nodes[2].SetHandler(serveChanges)
		cluster.Announce(cluster.AssignShards(0, 2))
		page, err = c.ReadChanges(t.Context(), client.ChangeOptions{Cursor: page.Cursor, Limit: 1, Wait: time.Minute})
		expectError(t, err)
		if expected := (record.Position{Epoch: 1, Index: 9}).String(); len(page.Changes) != 1 ||
			string(page.Changes[0].Revision) != expected {
			t.Errorf("the changes are %+v, expected revision %s", page.Changes, expected)
		}
	})
}
