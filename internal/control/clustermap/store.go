package clustermap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Key is the map's key in the bucket.
const Key = "map"

var errMissing = record.NewCorruptionError(Key, errors.New("it is missing"))

// IsMissing reports whether err says that the map of an existing cluster is absent.
func IsMissing(err error) bool {
	corruption, _ := errors.AsType[*record.Error](err)
	return corruption == errMissing
}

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
	return read(bucket.WithPriority(ctx, bucket.PriorityMap), client)
}

func read(ctx context.Context, client bucket.Client) (Stored, error) {
	object, err := client.Get(ctx, Key, bucket.Range{})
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
	conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
	switch {
	case err == nil:
		return NewStored(bucket.Object{Data: encoded, ETag: etag})
	case !isConflict:
		return Stored{}, err
	case conflict.Current.ETag == "":
		return Stored{}, errMissing
	}
	found, err := NewStored(conflict.Current)
	switch {
	case err != nil || expectedETag == "":
		return found, err
	case found.ClusterID == next.ClusterID && found.Version == next.Version-1:
		// An object that was restored can have the same content under a new ETag.
		return Swap(ctx, client, next, found.ETag)
	}
	return found, checkVersion(next.ClusterID, next.Version-1, found.Map)
}

func checkVersion(clusterID string, minVersion uint64, found *Map) error {
	switch {
	case found.ClusterID != clusterID:
		return record.NewCorruptionError(Key,
			fmt.Errorf("it belongs to cluster %s, expected cluster %s", found.ClusterID, clusterID))
	case found.Version < minVersion:
		return record.NewCorruptionError(Key,
			fmt.Errorf("it was rolled back to version %d, expected at least version %d", found.Version, minVersion))
	}
	return nil
}

// CheckLineage returns data_corrupt unless found can be known, or a later version of it.
func CheckLineage(known, found *Map) error {
	if err := checkVersion(known.ClusterID, known.Version, found); err != nil {
		return err
	}
	// A map that was rolled back and then updated reuses versions, so its epochs must be compared too.
	isContinuation := slices.EqualFunc(known.Shards, found.Shards, func(before, after Shard) bool {
		earlier, later := before.Current(), after.Current()
		return later.Epoch > earlier.Epoch ||
			later.Epoch == earlier.Epoch && (later.Owner() == earlier.Owner() || later.Owner() == 0)
	})
	if !isContinuation {
		return record.NewCorruptionError(Key,
			fmt.Errorf("its version %d does not descend from version %d", found.Version, known.Version))
	}
	return nil
}

// Check returns data_corrupt unless the bucket holds known, or a later version of it. It keeps the priority of ctx.
func Check(ctx context.Context, client bucket.Client, known *Map) error {
	found, err := read(ctx, client)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return errMissing
	case err != nil:
		return err
	}
	return CheckLineage(known, found.Map)
}

// LoadDescendant reads the newest map. It returns data_corrupt unless that is known, or a later version of it.
func LoadDescendant(ctx context.Context, client bucket.Client, known *Map) (*Map, error) {
	found, err := Load(ctx, client)
	if err != nil {
		return nil, err
	}
	return found.Map, CheckLineage(known, found.Map)
}

// LoadOrCreate returns the newest map, and registers self. If the bucket holds no cluster, it
// creates one with self as its controller. The process must already hold its endpoint, which is
// the proof that its predecessors are dead.
func LoadOrCreate(ctx context.Context, client bucket.Client, self Identity, shardCount int) (Stored, error) {
	return LoadOrCreateVersion(ctx, client, self, shardCount, self.GetSupportedVersion())
}

// LoadOrCreateVersion is LoadOrCreate with the cluster version of a new cluster.
func LoadOrCreateVersion(
	ctx context.Context, client bucket.Client, self Identity, shardCount int, version clusterversion.Version,
) (Stored, error) {
	if shardCount < 1 || shardCount > MaxShardCount {
		return Stored{}, fmt.Errorf("the shard count is %d, expected 1 to %d", shardCount, MaxShardCount)
	}
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	// The copies are listed first, so that an intact map is at least as new as each of them.
	copies, err := client.List(ctx, CopyKeyPrefix)
	if err != nil {
		return Stored{}, err
	}
	stored, err := Load(ctx, client)
	if errors.Is(err, bucket.ErrNotFound) {
		stored, err = create(ctx, client, newFirstMap(self, shardCount, version), copies)
	}
	if err == nil {
		err = checkCopies(stored.Map, copies)
	}
	if err != nil {
		return Stored{}, err
	}
	if len(stored.Shards) != shardCount {
		return Stored{}, fmt.Errorf("the cluster in this bucket has %d shards, but this node is configured for %d",
			len(stored.Shards), shardCount)
	}
	if stored, err = maybeApplyProposal(ctx, client, stored, copies); err != nil {
		return Stored{}, err
	}
	return stored, register(ctx, client, self.Incarnation)
}

func create(ctx context.Context, client bucket.Client, first *Map, remains []bucket.ObjectInfo) (_ Stored, err error) {
	// A new cluster over the remains of an old one would answer "not found" for stored records.
	for _, prefix := range []string{"streams/", "shards/"} {
		if len(remains) > 0 {
			break
		}
		remains, err = client.List(ctx, prefix)
		if err != nil {
			return Stored{}, err
		}
	}
	if len(remains) > 0 {
		stored, err := Load(ctx, client)
		if errors.Is(err, bucket.ErrNotFound) {
			err = fmt.Errorf("%w, but the bucket holds %s", errMissing, remains[len(remains)-1].Key)
		}
		return stored, err
	}
	return Swap(ctx, client, first, "")
}

func newFirstMap(creator Identity, shardCount int, version clusterversion.Version) *Map {
	first := &Map{
		ClusterID: creator.Incarnation.String(), Version: 1, Controller: creator.Incarnation,
		Members: []Member{{Identity: creator}}, Shards: make([]Shard, shardCount),
		ClusterVersion: version,
	}
	first.IndexMembers()
	return first
}
