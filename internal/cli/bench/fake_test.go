package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// fakeCluster answers synchronously from memory.
type fakeCluster struct {
	// interceptWrite decides whether the write with the given index is applied, and its error.
	interceptWrite func(index uint64) (isApplied bool, err error)
	// isStalled withholds replies to writes until their deadline.
	isStalled bool

	mutex      sync.Mutex
	writeCount uint64
	records    map[[2]string]map[string]client.Record
}

func (f *fakeCluster) run(config Config) (Report, error) {
	config.applyDefaults()
	f.records = map[[2]string]map[string]client.Record{}
	return runAgainst(context.Background(), &config, f, func(*Config) (target, error) { return f, nil })
}

func (f *fakeCluster) GetStatus(context.Context) (status.Cluster, error) {
	return status.Cluster{}, nil
}

func (f *fakeCluster) GetShards(context.Context) ([]status.Shard, error) {
	return []status.Shard{{Owner: "a"}, {Owner: "b", Followers: []string{"a"}}, {Owner: "b"}}, nil
}

func (f *fakeCluster) Write(_ context.Context, write client.Write) (client.Revision, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writeCount++
	revision := client.Revision(record.Position{Epoch: 1, Index: f.writeCount}.String())
	isApplied, err := true, error(nil)
	if f.interceptWrite != nil {
		isApplied, err = f.interceptWrite(f.writeCount)
	}
	if operation := write.Operations[0]; isApplied {
		name := [2]string{write.Account, operation.Collection}
		if f.records[name] == nil {
			f.records[name] = map[string]client.Record{}
		}
		f.records[name][operation.Key] = client.Record{
			Key: operation.Key, Revision: revision, Value: slices.Clone(operation.Value),
		}
	}
	return revision, err
}

func (f *fakeCluster) WriteAsync(write client.Write, deadline time.Time, done func(client.Revision, error)) {
	if f.isStalled {
		time.AfterFunc(time.Until(deadline), func() { done("", client.ErrOutcomeUnknown) })
		return
	}
	done(f.Write(context.Background(), write))
}

func (f *fakeCluster) GetAsync(account, collection, key string, _ time.Time, done func(client.Record, error)) {
	f.mutex.Lock()
	found, ok := f.records[[2]string{account, collection}][key]
	f.mutex.Unlock()
	if ok {
		done(found, nil)
	} else {
		done(found, client.ErrNotFound)
	}
}

func (f *fakeCluster) ListAsync(
	account, collection string, options client.ListOptions, _ time.Time, done func(client.Page, error),
) {
	var page client.Page
	f.mutex.Lock()
	records := f.records[[2]string{account, collection}]
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(records))) {
		if len(page.Records) == options.Limit {
			page.Cursor = "more"
			break
		}
		page.Records = append(page.Records, records[key])
	}
	f.mutex.Unlock()
	done(page, nil)
}

func (f *fakeCluster) Flush()       {}
func (f *fakeCluster) Receive()     {}
func (f *fakeCluster) Close() error { return nil }
