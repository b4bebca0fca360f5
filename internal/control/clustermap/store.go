package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Key is that of the root, which names the cluster and holds a committed version of its map. Later versions are found
// from it, by their numbers.
const Key = "map"

var errMissing = record.NewCorruptionError(Key, errors.New("it is missing"))

// IsMissing reports whether err says that the map of an existing cluster is absent.
func IsMissing(err error) bool {
	corruption, _ := errors.AsType[*record.Error](err)
	return corruption == errMissing
}

// Stored is a committed version of the map. Only cluster version 4 uses its ETag, which travels with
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

// WithSharedEncoding returns a copy of m that concurrent requests encode and check only once. Neither map may be
// changed afterwards.
func (m *Map) WithSharedEncoding() *Map {
	shared := *m
	shared.getEncoding = sync.OnceValues(func() (Stored, error) { return encodeChecked(m) })
	return &shared
}

// encodeChecked returns next as a reader would find it. Once stored, a version that does not decode stops every node.
func encodeChecked(next *Map) (Stored, error) {
	if next.getEncoding != nil {
		return next.getEncoding()
	}
	encoded := Encode(next)
	decoded, err := Decode(encoded)
	if err != nil {
		return Stored{}, fmt.Errorf("version %d of the map is not stored, because it is invalid: %w", next.Version, err)
	}
	return Stored{Map: decoded, Encoded: encoded}, nil
}

// Load returns a map that is at least as new as every version that was committed before the call. It returns
// bucket.ErrNotFound if no cluster exists.
func Load(ctx context.Context, client bucket.Client) (Stored, error) {
	return read(bucket.WithPriority(ctx, bucket.PriorityMap), client)
}

func read(ctx context.Context, client bucket.Client) (Stored, error) {
	stored, err := readRoot(ctx, client)
	if IsMissing(err) {
		return Stored{}, bucket.ErrNotFound
	} else if err == nil {
		stored, _, err = searchAfterRoot(ctx, client, stored)
	}
	return stored, err
}

func readRoot(ctx context.Context, client bucket.Client) (Stored, error) {
	object, err := client.Get(ctx, Key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return Stored{}, errMissing
	} else if err != nil {
		return Stored{}, err
	}
	return NewStored(object)
}

// LoadChecked is Load for a process that knows no version of the map. It returns data_corrupt if the numbered objects
// show that the root is foreign, or old where nothing can be found from it.
func LoadChecked(ctx context.Context, client bucket.Client) (Stored, error) {
	root, err := readRoot(ctx, client)
	if IsMissing(err) {
		return Stored{}, bucket.ErrNotFound
	} else if err != nil {
		return Stored{}, err
	}
	stored, _, err := searchChecked(ctx, client, root)
	return stored, err
}

// searchChecked is LoadChecked from root. It lists the numbered objects only if the search meets none.
func searchChecked(
	ctx context.Context, client bucket.Client, root Stored,
) (_ Stored, listed []bucket.ObjectInfo, _ error) {
	stored, isNumbered, err := searchAfterRoot(ctx, client, root)
	if err == nil && !isNumbered {
		listed, err = client.List(ctx, NumberedKeyPrefix)
	}
	if err == nil && len(listed) > 0 && listed[len(listed)-1].Key != GetNumberedKey(stored.Map) {
		// An intact map that is read after the listing is at least as new as each listed object.
		if stored, err = read(ctx, client); err == nil {
			err = checkListing(stored.Map, listed)
		}
	}
	if err != nil {
		return Stored{}, nil, err
	}
	return stored, listed, nil
}

// checkListing returns data_corrupt if listed has a newer version of m, or only other clusters.
func checkListing(m *Map, listed []bucket.ObjectInfo) (err error) {
	hasOwnObject := false
	for _, object := range listed {
		clusterID, version, isNumbered := ParseNumberedKey(object.Key)
		if !isNumbered || hasOwnObject && clusterID != m.ClusterID {
			continue
		}
		hasOwnObject = clusterID == m.ClusterID
		if err = checkVersion(clusterID, version, m); err != nil {
			err = fmt.Errorf("%w; its newest copy is %s", err, object.Key)
		}
	}
	return err
}

// Swap commits next in the root, over the version expectedETag: a cluster's first map, or the next version of one with
// cluster version 4. It returns the version that the root then holds, which is another writer's if that one won.
func Swap(ctx context.Context, client bucket.Client, next *Map, expectedETag string) (Stored, error) {
	own, err := encodeChecked(next)
	if err != nil {
		return Stored{}, err
	}
	own.ETag, err = client.Swap(bucket.WithPriority(ctx, bucket.PriorityMap), Key, own.Encoded, expectedETag)
	conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
	switch {
	case err == nil:
		return own, nil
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

// Check returns data_corrupt unless a start would find known, or a later version of it. It keeps the priority of ctx.
func Check(ctx context.Context, client bucket.Client, known *Map) error {
	// The seals of a failover follow its commits, and so come while the root is a few versions behind. The first
	// round of a search from there would reach known.
	var found Stored
	var numbered *bucket.Object
	err := client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			found, err = readRoot(ctx, client)
		} else if known.HasNumberedNextVersion() {
			numbered, err = readNumbered(ctx, client, known.ClusterID, known.Version, bucket.Range{Length: 1})
		}
		return err
	})
	if err == nil && found.Version < known.Version {
		if numbered != nil && found.HasNumberedNextVersion() && known.Version-found.Version < minProbeCount {
			return checkVersion(known.ClusterID, 0, found.Map)
		}
		found, _, err = search(ctx, client, found)
	}
	if err != nil {
		return err
	}
	return CheckLineage(known, found.Map)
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
	return loadOrCreate(ctx, client, self, shardCount, version, func(*Map) error { return nil })
}

// loadOrCreate lets initialize change the first map of a new cluster.
func loadOrCreate(
	ctx context.Context, client bucket.Client, self Identity, shardCount int, version clusterversion.Version,
	initialize func(*Map) error,
) (Stored, error) {
	if shardCount < 1 || shardCount > MaxShardCount {
		return Stored{}, fmt.Errorf("the shard count is %d, expected 1 to %d", shardCount, MaxShardCount)
	}
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	root, err := readRoot(ctx, client)
	if IsMissing(err) {
		first := newFirstMap(self, shardCount, version)
		if err := initialize(first); err != nil {
			return Stored{}, err
		}
		if root, err = create(ctx, client, first); err == nil && root.ClusterID == first.ClusterID {
			// The creator is a member already, so a later version may show it as dead, on which no process can start.
			if root.Version > first.Version {
				root = Stored{Map: first}
			}
			return root, register(ctx, client, self.Incarnation)
		}
	}
	if err != nil {
		return Stored{}, err
	}
	if len(root.Shards) != shardCount {
		// The root may be another cluster's, and the node's configuration right.
		_, _, err = searchChecked(ctx, client, root)
		return Stored{}, cmp.Or(err, fmt.Errorf(
			"the cluster in this bucket has %d shards, but this node is configured for %d",
			len(root.Shards), shardCount))
	}
	stored := root
	err = client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 1 {
			return register(ctx, client, self.Incarnation)
		}
		var listed []bucket.ObjectInfo
		if stored, listed, err = searchChecked(ctx, client, root); err == nil {
			stored, err = maybeApplyProposal(ctx, client, stored, listed)
		}
		return err
	})
	return stored, err
}

// create returns the root, which is another process's if that has created the cluster.
func create(ctx context.Context, client bucket.Client, first *Map) (Stored, error) {
	// A new cluster over the remains of an old one would answer "not found" for stored records.
	err := CheckNoRemains(ctx, client)
	if err == nil {
		return Swap(ctx, client, first, "")
	} else if IsMissing(err) {
		if root, err := readRoot(ctx, client); !IsMissing(err) {
			return root, err
		}
	}
	return Stored{}, err
}

// CheckNoRemains is for a bucket without a root. If that holds other objects of a cluster, the error satisfies
// IsMissing and names one, preferably the newest map.
func CheckNoRemains(ctx context.Context, client bucket.Client) error {
	for _, prefix := range []string{NumberedKeyPrefix, "streams/", "shards/"} {
		remains, err := client.List(ctx, prefix)
		if err != nil {
			return err
		} else if len(remains) > 0 {
			return fmt.Errorf("%w, but the bucket holds %s", errMissing, remains[len(remains)-1].Key)
		}
	}
	return nil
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
