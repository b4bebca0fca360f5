package client_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestConcurrentChecksOfTimeShareTheirQueries(t *testing.T) {
	const shardCount, callerCount = 4096, 6
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		node := wiretest.StartOn(t, 1, shardCount, network.listen).Nodes[0]
		c := network.newClient(t, client.Options{Endpoints: []string{node.Address}})
		expectError(t, c.CheckPastTime(t.Context(), time.Now()))
		var callers sync.WaitGroup
		defer callers.Wait()
		for range callerCount {
			callers.Go(func() {
				expectError(t, c.CheckPastTime(t.Context(), time.Now().Add(time.Hour)), client.ErrInvalidArgument)
			})
		}
		time.Sleep(time.Nanosecond)
		if count := runtime.NumGoroutine(); count > 2*shardCount {
			t.Errorf("%d checks of %d shards have %d goroutines", callerCount, shardCount, count)
		}
	})
}

func TestPageOfChangesCountsDecodedOperations(t *testing.T) {
	write := record.AppendWriteHeader(nil,
		&record.WriteHeader{Account: []byte("alice"), OperationCount: record.MaxOperationCount})
	for range record.MaxOperationCount {
		write = record.AppendOperation(write, &record.Operation{Delete: true})
	}
	runScriptedWith(t, []int{1}, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		section := change.Section{End: change.Position{NextIndex: 1}}
		for ; section.End.NextIndex <= 80; section.End.NextIndex++ {
			revision := record.Position{Epoch: 1, Index: section.End.NextIndex}
			section.Items = append(section.Items, change.Item{Revision: revision, Write: write})
		}
		cluster.Nodes[0].SetHandler(func(request *wiretest.Request) { replyWithSection(request, section) })
		page, err := (&consumer{t: t, client: c}).readPage(client.MaxChangeLimit, 0)
		expectError(t, err)
		if len(page.Changes) > 50 || !page.HasMore {
			t.Errorf("the page has %d changes of 1,000 operations, expected about 4 MiB of them", len(page.Changes))
		}
	})
}
