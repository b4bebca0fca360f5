package clustermap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The creation of a numbered object commits that version. Such a key goes from absent to a map to a tombstone, and
// never back. So a version has one content however late a PUT arrives, and an absent number has never been committed.
// See journal/decisions/map-commit-point.md.

// NumberedKeyPrefix starts the keys of the numbered objects.
const NumberedKeyPrefix = "maps/"

const (
	// A search reads minProbeCount numbers at once, and twice as many in each further round, up to maxProbeCount.
	minProbeCount, maxProbeCount = 4, 16
	// TombstonePeriod versions differ only in the last digit of their keys, and so share a listing.
	TombstonePeriod = 10
)

var (
	tombstoneFormat = codec.Format{Magic: "QOLD", Version: 1}
	tombstone       = tombstoneFormat.End(tombstoneFormat.Begin(nil), 0)
)

// IsTombstone reports whether data has replaced an old version.
func IsTombstone(data []byte) bool { return bytes.Equal(data, tombstone) }

// HasNumberedNextVersion reports whether a numbered object commits the version after m.
func (m *Map) HasNumberedNextVersion() bool { return m.ClusterVersion >= clusterversion.V5 }

// GetNumberedKey returns the key of the numbered object of m. The keys of one cluster sort by version.
func GetNumberedKey(m *Map) string { return getNumberedKey(m.ClusterID, m.Version) }

func getNumberedKey(clusterID string, version uint64) string {
	return fmt.Sprintf("%s%s/%012d", NumberedKeyPrefix, clusterID, version)
}

// ParseNumberedKey is the inverse of GetNumberedKey.
func ParseNumberedKey(key string) (clusterID string, version uint64, ok bool) {
	name, hasPrefix := strings.CutPrefix(key, NumberedKeyPrefix)
	clusterID, suffix, _ := strings.Cut(name, "/")
	version, err := strconv.ParseUint(suffix, 10, 64)
	return clusterID, version, hasPrefix && err == nil
}

// decodeNumbered returns data_corrupt unless object is the map that its key names.
func decodeNumbered(key string, object bucket.Object) (Stored, error) {
	m, err := Decode(object.Data)
	if err == nil && GetNumberedKey(m) != key {
		err = fmt.Errorf("it holds version %d of cluster %s", m.Version, m.ClusterID)
	}
	if err != nil {
		return Stored{}, record.NewCorruptionError(key, err)
	}
	return Stored{Map: m, Encoded: object.Data, ETag: object.ETag}, nil
}

// Commit tries to make next the version after base, for which HasNumberedNextVersion must hold. It returns a committed
// version after base, which is another writer's if that one won. After an error, next may still be committed at any
// later time.
// client must bound its attempts.
func Commit(ctx context.Context, client bucket.Client, base, next *Map) (Stored, error) {
	own, err := encodeChecked(next)
	if err != nil {
		return Stored{}, err
	}
	key, creator := GetNumberedKey(next), client
	creator.Store = &refusalStore{Store: client.Store}
	own.ETag, err = creator.Swap(bucket.WithPriority(ctx, bucket.PriorityMap), key, own.Encoded, "")
	conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
	switch {
	case err == nil:
		return own, nil
	case !isConflict:
		return Stored{}, err
	}
	if winner, err := decodeNumbered(key, conflict.Current); err == nil {
		return winner, CheckLineage(base, winner.Map)
	}
	return LoadDescendant(ctx, client, base)
}

// refusalStore sends no PUT after a refused one, so that the retries of a commit only look for the winner. If the
// bucket has lost that since, another PUT would give its version a second content.
type refusalStore struct {
	bucket.Store
	refusal error
}

func (s *refusalStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if s.refusal != nil {
		return "", s.refusal
	}
	etag, err := s.Store.Put(ctx, key, data, expectedETag)
	if errors.Is(err, bucket.ErrPreconditionFailed) {
		s.refusal = err
	}
	return etag, err
}

// search returns the newest version, from a committed one such as the root's. isNumbered is false if the bucket has
// no numbered object from that version on.
func search(ctx context.Context, client bucket.Client, root Stored) (newest Stored, isNumbered bool, _ error) {
	if !root.HasNumberedNextVersion() {
		return root, false, nil
	}
	newest = root
	for first, count := root.Version, minProbeCount; ; count = min(2*count, maxProbeCount) {
		version, object, err := findLastPresent(ctx, client, root.ClusterID, first, count)
		if err == nil && version == 0 && first > newest.Version+1 {
			err = record.NewCorruptionError(getNumberedKey(root.ClusterID, first), bucket.ErrNotFound)
		}
		if err != nil || version == 0 {
			return newest, isNumbered, err
		}
		key, isLast := getNumberedKey(root.ClusterID, version), version < first+uint64(count)-1
		isNumbered, first = true, version+1
		switch {
		case IsTombstone(object.Data):
			first, err = findLastListed(ctx, client, root.ClusterID, version)
			isLast = false
		case version > root.Version:
			newest, err = decodeNumbered(key, object)
		}
		if err != nil || isLast {
			return newest, true, err
		}
	}
}

// findLastPresent reads count numbers from first at once, and returns the last that exists, or 0.
func findLastPresent(
	ctx context.Context, client bucket.Client, clusterID string, first uint64, count int,
) (version uint64, _ bucket.Object, _ error) {
	objects := make([]*bucket.Object, count)
	if err := client.Runtime.RunParallel(ctx, count, count, func(ctx context.Context, index int) (err error) {
		objects[index], err = readNumbered(ctx, client, clusterID, first+uint64(index), bucket.Range{})
		return err
	}); err != nil {
		return 0, bucket.Object{}, err
	}
	for index, object := range slices.Backward(objects) {
		if object != nil {
			return first + uint64(index), *object, nil
		}
	}
	return 0, bucket.Object{}, nil
}

// findLastListed returns the highest number, which must follow that of a tombstone.
func findLastListed(
	ctx context.Context, client bucket.Client, clusterID string, tombstoneVersion uint64,
) (uint64, error) {
	objects, err := client.List(ctx, NumberedKeyPrefix+clusterID+"/")
	if err != nil {
		return 0, err
	}
	for _, object := range slices.Backward(objects) {
		if _, version, ok := ParseNumberedKey(object.Key); ok && version > tombstoneVersion {
			return version, nil
		}
	}
	return 0, record.NewCorruptionError(Key, fmt.Errorf("it was rolled back, and the versions after %s are missing",
		getNumberedKey(clusterID, tombstoneVersion)))
}

// readNumbered returns nil if the object is absent.
func readNumbered(
	ctx context.Context, client bucket.Client, clusterID string, version uint64, byteRange bucket.Range,
) (*bucket.Object, error) {
	object, err := client.Get(ctx, getNumberedKey(clusterID, version), byteRange)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	}
	return &object, err
}

// StoreNumbered stores the numbered object of m, unless it exists. m must be committed.
func StoreNumbered(ctx context.Context, client bucket.Client, m *Map) error {
	err := client.Create(bucket.WithPriority(ctx, bucket.PriorityMap), GetNumberedKey(m), Encode(m))
	if _, isConflict := errors.AsType[*bucket.ConflictError](err); isConflict {
		return nil // Another build can encode the same map differently.
	}
	return err
}

// AdvanceRoot gives known, or a later version, both its numbered object and the root. It stores only what a search
// from the root finds, so it never hides that the bucket was emptied or rolled back.
func AdvanceRoot(ctx context.Context, client bucket.Client, known *Map) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	root, err := readRoot(ctx, client)
	if err != nil {
		return err
	}
	newest, isNumbered, err := search(ctx, client, root)
	if err == nil {
		err = CheckLineage(known, newest.Map)
	}
	switch {
	case err != nil:
	case !isNumbered:
		err = StoreNumbered(ctx, client, newest.Map)
	case newest.Version > root.Version:
		_, err = client.Swap(ctx, Key, newest.Encoded, root.ETag)
	}
	return err
}

// StoreTombstones replaces old versions. It keeps at least TombstonePeriod before rooted, which passed AdvanceRoot.
func StoreTombstones(ctx context.Context, client bucket.Client, rooted *Map) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
	var old []bucket.ObjectInfo
	for period := int64(rooted.Version/TombstonePeriod) - 2; period >= 0; period-- {
		key := getNumberedKey(rooted.ClusterID, uint64(period)*TombstonePeriod)
		objects, err := client.List(ctx, key[:len(key)-1])
		if err != nil {
			return err
		}
		objects = slices.DeleteFunc(objects,
			func(object bucket.ObjectInfo) bool { return object.SizeBytes == int64(len(tombstone)) })
		if len(objects) == 0 {
			break
		}
		old = append(objects, old...)
	}
	// The oldest is first, so that an interrupted call leaves nothing before a period that is complete.
	for _, object := range old {
		if err := storeTombstone(ctx, client, object); err != nil {
			return err
		}
	}
	return nil
}

func storeTombstone(ctx context.Context, client bucket.Client, listed bucket.ObjectInfo) error {
	if listed.ETag == "" {
		object, err := client.Get(ctx, listed.Key, bucket.Range{Length: 1})
		if err != nil {
			return err
		}
		listed.ETag = object.ETag
	}
	_, err := client.Swap(ctx, listed.Key, tombstone, listed.ETag)
	return err
}

// VerifyNumbered returns data_corrupt if a numbered object lies beyond a gap, or the newest one is damaged. Nodes
// notice neither while the root has their version.
func VerifyNumbered(ctx context.Context, client bucket.Client, known *Map) error {
	listed, err := client.List(ctx, NumberedKeyPrefix+known.ClusterID+"/")
	if err != nil {
		return err
	}
	newest, err := LoadDescendant(ctx, client, known)
	if err != nil {
		return err
	} else if err := checkListing(newest.Map, listed); err != nil {
		return err
	}
	object, err := readNumbered(ctx, client, known.ClusterID, newest.Version, bucket.Range{})
	if err == nil && object != nil {
		_, err = decodeNumbered(GetNumberedKey(newest.Map), *object)
	}
	return err
}
