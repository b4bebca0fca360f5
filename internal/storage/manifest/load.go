package manifest

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// getObject returns the zero Object for an absent manifest.
func getObject(ctx context.Context, client bucket.Client, shard record.ShardID) (bucket.Object, error) {
	object, err := client.Get(ctx, GetObjectKey(shard), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return bucket.Object{}, nil
	}
	return object, err
}

// Load reads a shard's manifest and its TableList. See Decode.
func Load(ctx context.Context, client bucket.Client, shard record.ShardID) (*Manifest, error) {
	return Reload(ctx, client, shard, nil)
}

// Reload is Load without the GET of a TableList that known has. known may be nil.
func Reload(ctx context.Context, client bucket.Client, shard record.ShardID, known *Manifest) (*Manifest, error) {
	object, err := getObject(ctx, client, shard)
	if err != nil {
		return nil, err
	}
	return LoadFrom(ctx, client, shard, object, known)
}

// LoadFrom is Reload after the GET of the manifest's object. The result is a later version if that has replaced the
// object's TableList.
func LoadFrom(
	ctx context.Context, client bucket.Client, shard record.ShardID, object bucket.Object, known *Manifest,
) (*Manifest, error) {
	for {
		isMissing := false
		m, err := DecodeStored(shard, object, known, func(key string) (bucket.Object, error) {
			list, err := client.Get(ctx, key, bucket.Range{})
			isMissing = isMissing || errors.Is(err, bucket.ErrNotFound)
			return list, err
		})
		if err == nil || !isMissing {
			return m, err
		}
		later, laterErr := getObject(ctx, client, shard)
		if laterErr != nil {
			return nil, laterErr
		}
		if later.ETag == object.ETag {
			return nil, err
		}
		object = later
	}
}

// DecodeStored is Decode for an object that may name a TableList. It calls getList unless known, which may be nil,
// has that list.
func DecodeStored(
	shard record.ShardID, object bucket.Object, known *Manifest, getList func(key string) (bucket.Object, error),
) (*Manifest, error) {
	root, reference, err := decodeRoot(shard, object)
	switch {
	case err != nil:
		return nil, err
	case reference == nil:
		return root.attachList(nil, nil)
	case known != nil && known.List != nil && known.List.ListReference == *reference:
		return root.attachList(known.List, known.listRuns(0))
	}
	var damage error
	for _, id := range reference.ID.ListCopies() {
		stored, err := getList(id.ObjectKey())
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		var list *TableList
		if err == nil {
			list, err = decodeTableList(*reference, stored)
		}
		if err == nil {
			if damage != nil {
				list.ETag = ""
			}
			return root.attachList(list, nil)
		}
		damage = cmp.Or(damage, err)
	}
	return nil, record.NewCorruptionError(reference.ID.ObjectKey(), fmt.Errorf(
		"%w; it is the table list of %s, which may itself be old or foreign", damage, GetObjectKey(shard)))
}

// LoadHeader is Load in one GET, for a caller that needs no table. The result has none.
func LoadHeader(ctx context.Context, client bucket.Client, shard record.ShardID) (*Manifest, error) {
	object, err := getObject(ctx, client, shard)
	if err != nil {
		return nil, err
	}
	m, reference, err := decodeRoot(shard, object)
	if err == nil && reference != nil {
		m.Runs, m.Merges = nil, nil
	}
	return m, err
}
