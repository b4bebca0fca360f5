package clustermap

import (
	"context"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Key is the map's key in the bucket.
const Key = "map"

// Stored is a version of the map that is known to have been in the bucket. Its ETag travels with
// it between nodes, so that a new controller can swap it without reading it first.
type Stored struct {
	*Map
	// The map came as Encoded, or was built with Delta from the version before. The other may be nil.
	Encoded, Delta []byte
	ETag           string
}

// NewStored decodes a version of the map.
func NewStored(object bucket.Object) (Stored, error) {
	m, err := Decode(object.Data)
	if err != nil {
		return Stored{}, record.NewCorruptionError(Key, err)
	}
	return Stored{Map: m, Encoded: object.Data, ETag: object.ETag}, nil
}

// Load reads the newest map. It returns bucket.ErrNotFound if no cluster exists.
func Load(ctx context.Context, client bucket.Client) (Stored, error) {
	object, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityMap), Key, bucket.Range{})
	if err != nil {
		return Stored{}, err
	}
	return NewStored(object)
}

// Swap replaces the version expectedETag with next. It returns the version that the bucket then
// holds, which is another writer's if that one won.
func Swap(ctx context.Context, client bucket.Client, next *Map, expectedETag string) (Stored, error) {
	encoded := Encode(next)
	etag, err := client.Swap(bucket.WithPriority(ctx, bucket.PriorityMap), Key, encoded, expectedETag)
	if conflict, ok := errors.AsType[*bucket.ConflictError](err); ok {
		return NewStored(conflict.Current)
	}
	if err != nil {
		return Stored{}, err
	}
	return NewStored(bucket.Object{Data: encoded, ETag: etag})
}

// LoadOrCreate returns the newest map, and creates the cluster, with founder as its controller,
// if there is none. The founder must already hold its endpoint: see controller.Report.Replaces.
func LoadOrCreate(ctx context.Context, client bucket.Client, founder Identity, shardCount int) (Stored, error) {
	if shardCount < 1 || shardCount > MaxShardCount {
		return Stored{}, fmt.Errorf("the shard count is %d, expected 1 to %d", shardCount, MaxShardCount)
	}
	stored, err := Load(ctx, client)
	if errors.Is(err, bucket.ErrNotFound) {
		stored, err = create(ctx, client, founder, shardCount)
	}
	if err == nil && len(stored.Shards) != shardCount {
		err = fmt.Errorf("the cluster in this bucket has %d shards, but this node is configured for %d", len(stored.Shards), shardCount)
	}
	return stored, err
}

func create(ctx context.Context, client bucket.Client, founder Identity, shardCount int) (Stored, error) {
	// A new cluster over the remains of an old one would answer "not found" for stored records.
	for _, prefix := range []string{"streams/", "shards/"} {
		objects, err := client.List(ctx, prefix)
		if err != nil {
			return Stored{}, err
		}
		if len(objects) == 0 {
			continue
		}
		stored, err := Load(ctx, client)
		if errors.Is(err, bucket.ErrNotFound) {
			err = record.NewCorruptionError(Key, fmt.Errorf("it is missing, but the bucket holds %s", objects[0].Key))
		}
		return stored, err
	}
	first := &Map{
		ClusterID: founder.Incarnation.String(), Version: 1, Controller: founder.Incarnation,
		Members: []Member{{Identity: founder}}, Shards: make([]Shard, shardCount),
	}
	first.IndexMembers()
	return Swap(ctx, client, first, "")
}
