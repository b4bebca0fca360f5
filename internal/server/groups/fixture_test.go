package groups

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// fakeCluster has one account's records, and a stream whose changes have their log index as the revision. Each
// partition is one shard.
type fakeCluster struct {
	mutex sync.Mutex
	id    string
	// rows has each record under its collection and key.
	rows      map[string]record.Row
	lastIndex uint64
	logLength []uint64
	nowUs     int64
	// retainedSinceUs is the earliest time at which a stream opens.
	retainedSinceUs int64
	// beforeWrite, unless nil, runs once between a call's read and its write.
	beforeWrite func()
	// losesReply makes the next write that applies give an unknown outcome.
	losesReply bool
}

func newFakeCluster(shardCount int) *fakeCluster {
	return &fakeCluster{id: "cluster", rows: map[string]record.Row{}, logLength: make([]uint64, shardCount), nowUs: 1}
}

func newTestGroup(t rapid.TB, cluster Cluster, prober *Prober, name string) *Group {
	group, err := New(cluster, prober, name, func(*change.Filter) *record.Error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	group.ClusterVersion = clusterversion.Newest
	return group
}

// findOfferNow also waits for the probes that the poll has left running.
func findOfferNow(g *Group, options client.ChangeOptions) (Offer, error) {
	defer g.prober.tasks.Wait()
	options.Limit = max(options.Limit, 1)
	return g.FindOffer(g.prober.lifetime, options, time.Time{}, g.cluster.ReadChanges)
}

func describeGroup(g *Group) (described client.Group, _ error) {
	_, err := g.Describe(context.Background, func(partition client.GroupPartition) {
		described.Partitions = append(described.Partitions, partition)
	})
	return described, err
}

func (c *fakeCluster) GetClusterID() string { return c.id }

func (c *fakeCluster) Query(_ context.Context, query *record.Query) (page record.Page, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	prefix := string(query.Collection) + "/"
	if query.Kind == record.QueryRecord {
		if row, exists := c.rows[prefix+string(query.Key)]; exists {
			return record.Page{Rows: []record.Row{row}}, nil
		}
		return page, client.ErrNotFound
	}
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		if strings.HasPrefix(key, prefix) {
			page.Rows = append(page.Rows, c.rows[key])
		}
	}
	return page, nil
}

func (c *fakeCluster) WriteReserved(_ context.Context, write client.Write) (client.Revision, error) {
	if interleave := c.beforeWrite; interleave != nil {
		c.beforeWrite = nil
		interleave()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	valueBytes := 0
	for _, operation := range write.Operations {
		row, exists := c.rows[operation.Collection+"/"+operation.Key]
		if operation.IfAbsent && exists ||
			operation.IfRevision != "" && operation.IfRevision != formatRevision(row.Revision) {
			return "", client.ErrConditionFailed
		}
		if valueBytes += len(operation.Value); valueBytes > record.MaxWriteValueBytes {
			return "", client.ErrTooLarge
		}
	}
	c.lastIndex++
	position := record.Position{Epoch: 1, Index: c.lastIndex}
	for _, operation := range write.Operations {
		if key := operation.Collection + "/" + operation.Key; operation.Delete {
			delete(c.rows, key)
		} else if !operation.Check {
			expiresAt := operation.ExpiresAt
			if operation.ExpiresIn != 0 {
				expiresAt = time.UnixMicro(c.nowUs).Add(operation.ExpiresIn)
			}
			c.rows[key] = record.Row{
				Key: []byte(operation.Key), Revision: position, Value: operation.Value,
				ExpiresAtMs: record.ConvertExpiry(expiresAt),
			}
		}
	}
	if c.losesReply {
		c.losesReply = false
		return "", client.ErrOutcomeUnknown
	}
	return formatRevision(position), nil
}

func formatRevision(position record.Position) client.Revision {
	return client.Revision(record.Revision{Position: position}.String())
}

// OpenStream takes any Since for a time before all changes.
func (c *fakeCluster) OpenStream(_ context.Context, options client.ChangeOptions) (*change.Cursor, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sinceUs int64
	if !options.Since.IsZero() {
		if sinceUs = options.Since.UnixMicro(); sinceUs < c.retainedSinceUs {
			return nil, client.ErrCursorExpired
		}
	}
	cursor, _ := change.NewCursor(c.id, len(c.logLength), 0, 1, sinceUs)
	cursor.Filter, _ = options.GetFilter()
	for shard, length := range c.logLength {
		if cursor.Positions[shard].NextIndex = 1; sinceUs == 0 {
			cursor.Positions[shard].NextIndex += length
		}
	}
	cursor.RecordTime(c.nowUs)
	return cursor, nil
}

func (c *fakeCluster) ReadChanges(_ context.Context, options client.ChangeOptions) (page client.ChangePage, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cursor, err := change.ParseCursor(options.Cursor, c.id, len(c.logLength))
	if err != nil {
		return page, err
	}
	position := &cursor.Positions[0]
	for ; position.NextIndex <= c.logLength[position.Shard] && len(page.Changes) < options.Limit; position.NextIndex++ {
		page.Changes = append(page.Changes, client.Change{
			Shard: int(position.Shard), Revision: formatRevision(record.Position{Index: position.NextIndex}),
		})
	}
	cursor.RecordTime(c.nowUs)
	if page.HasMore = position.NextIndex <= c.logLength[position.Shard]; !page.HasMore {
		cursor.RecordCaughtUp(c.nowUs)
	}
	page.Cursor = cursor.String()
	return page, nil
}
