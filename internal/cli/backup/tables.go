package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// tableSource reads one table.
type tableSource struct {
	snapshotObject
	client     bucket.Client
	checkpoint record.Position
	// verified describes bytes of the table that have passed integrity.VerifyDownloadedTable, if isVerified.
	verified   storedObject
	isVerified bool
}

func newTableSource(client bucket.Client, m *manifest.Manifest, object snapshotObject, checked listing) *tableSource {
	s := &tableSource{snapshotObject: object, client: client, checkpoint: m.Checkpoint.Position}
	s.verified, s.isVerified = checked.findVerified(object)
	return s
}

// read returns the intact table. It checks the rows, which takes far longer than a checksum, only of bytes
// that are not verified.
func (s *tableSource) read(ctx context.Context) ([]byte, error) {
	object, err := integrity.DownloadTable(ctx, s.client, s.table)
	if err != nil {
		return nil, err
	}
	checksum := bucket.ComputeChecksum(object.Data)
	if !s.isVerified || checksum != s.verified.checksum {
		if err := integrity.VerifyDownloadedTable(ctx, s.client, s.table, s.checkpoint, object.Data); err != nil {
			return nil, err
		}
	}
	info := bucket.ObjectInfo{Key: s.key, SizeBytes: s.table.SizeBytes(), ETag: object.ETag}
	s.verified = storedObject{ObjectInfo: info, checksum: checksum, metadataChecksum: s.table.MetadataChecksum}
	s.isVerified = true
	return object.Data, nil
}

// copyTables verifies and copies the tables of m that are not in intact, over any object in listed, and adds them
// to intact. checked has the source's verified objects. It goes on after a table that is damaged in the source or
// missing from it, and returns the first damage, or else the key of a missing table.
func (t *Transfer) copyTables(
	ctx context.Context, m *manifest.Manifest, checked, listed, intact listing,
) (missingKey string, _ error) {
	tables := slices.DeleteFunc((&snapshot{manifest: m}).listObjects(),
		func(object snapshotObject) bool { return intact.has(object.key) })
	copied, readErrors := make([]storedObject, len(tables)), make([]error, len(tables))
	err := t.runtime.RunParallel(ctx, len(tables), parallelTableCount, func(ctx context.Context, index int) error {
		source := newTableSource(t.source, m, tables[index], checked)
		etag, err := t.copyTable(ctx, source, listed[source.key].ETag)
		if errors.Is(err, bucket.ErrNotFound) || record.IsCorruption(err) {
			readErrors[index], err = err, nil
		}
		copied[index] = source.verified
		copied[index].ETag = etag
		return err
	})
	if err != nil {
		return "", err
	}
	for index, readErr := range readErrors {
		switch {
		case readErr == nil:
			intact[tables[index].key] = copied[index]
		case errors.Is(readErr, bucket.ErrNotFound):
			missingKey = tables[index].key
		case err == nil:
			err = readErr
		}
	}
	return missingKey, err
}

// copyTable creates a table, or replaces the damaged one that has replacedETag, and returns its ETag.
func (t *Transfer) copyTable(ctx context.Context, source *tableSource, replacedETag string) (etag string, err error) {
	if replacedETag == "" && t.canCopyOnServer(ctx) {
		etag, isIntact, err := t.copyOnServer(ctx, source)
		if err != nil || isIntact {
			return etag, err
		}
		replacedETag = etag
	}
	err = t.withBuffer(ctx, source.estimateBytes(), func() error {
		data, err := source.read(ctx)
		if err != nil {
			return err
		}
		stored, err := t.storeObject(ctx, source.key, data, replacedETag)
		etag = stored.ETag
		return err
	})
	return etag, err
}

// objectCheck is the result of reading an object. Only a table has checksums.
type objectCheck struct {
	checksum, metadataChecksum uint32
	damage                     error
}

// checkObjects reads objects of s as a restore does. checked has verified objects, and may be nil.
func (t *Transfer) checkObjects(
	ctx context.Context, client bucket.Client, s *snapshot, objects []snapshotObject, checked listing,
) ([]objectCheck, error) {
	m, results := s.manifest, make([]objectCheck, len(objects))
	err := t.runtime.RunParallel(ctx, len(objects), parallelTableCount, func(ctx context.Context, index int) error {
		object, result := objects[index], &results[index]
		err := t.withBuffer(ctx, object.estimateBytes(), func() (err error) {
			if object.table == nil {
				_, err = loadLog(ctx, client, m.ClusterID, m.Shard, object.log)
				return err
			}
			source := newTableSource(client, m, object, checked)
			_, err = source.read(ctx)
			result.checksum, result.metadataChecksum = source.verified.checksum, source.verified.metadataChecksum
			return err
		})
		if errors.Is(err, bucket.ErrNotFound) {
			err = record.NewCorruptionError(object.key, err)
		}
		if record.IsCorruption(err) {
			result.damage, err = err, nil
		}
		return err
	})
	return results, err
}
