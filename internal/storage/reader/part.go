package reader

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxUncachedMetadataBytes is the most metadata that a read fetches whole if the disk cannot keep it.
// Beyond that it fetches the root and then one partition.
const maxUncachedMetadataBytes = 256 << 10

// partType describes one kind of part: a root, a partition or a block.
type partType[T any] struct {
	class cache.Class
	// isTransient keeps a part that is read once out of the memory cache.
	isTransient bool
	// parse verifies stored, which the result may alias.
	parse func(part extent, stored []byte) (*T, error)
}

var (
	roots = partType[table.Root]{class: cache.ClassMetadata, parse: func(part extent, stored []byte) (*table.Root, error) {
		return table.ParseRoot(part.info, stored)
	}}
	partitions = partType[table.Partition]{class: cache.ClassMetadata, parse: func(part extent, stored []byte) (*table.Partition, error) {
		return table.ParsePartition(part.info, part.Location, stored)
	}}
	blocks          = partType[table.Block]{class: cache.ClassData, parse: parseBlock}
	transientBlocks = partType[table.Block]{isTransient: true, parse: parseBlock}
)

func parseBlock(part extent, stored []byte) (*table.Block, error) {
	if err := table.VerifyBlock(part.info, part.Location, stored); err != nil {
		return nil, err
	}
	block, err := table.DecodeBlock(part.Location, stored, new([]byte))
	return &block, err
}

func (e extent) getKey() cache.Key { return cache.Key{Table: e.info.ID, Offset: e.Offset} }

// find returns a part if that takes no GET, or nil.
func (t *partType[T]) find(s *Source, part extent) (*T, error) {
	key := part.getKey()
	if value, isRetained := s.decoded[key].(*T); isRetained {
		return value, nil
	}
	if value, isCached := s.cache.Get(key).(*T); isCached {
		return value, nil
	}
	if !s.canBlock() {
		return nil, ErrWouldBlock
	}
	value, err := t.readLocal(s, part)
	if value == nil || err != nil {
		return nil, err
	}
	sizeBytes := int64(max(part.StoredBytes, part.DecodedBytes))
	if !t.isTransient {
		s.cache.Put(key, t.class, value, sizeBytes)
	}
	if s.decoded == nil {
		s.decoded = map[cache.Key]any{}
	} else if s.decodedBytes > maxRetainedBytes {
		s.dropDecoded()
	}
	s.decoded[key] = value
	return value, s.reserve(&s.decodedBytes, sizeBytes, s.pool.limits.MemoryBytes)
}

func (t *partType[T]) readLocal(s *Source, part extent) (*T, error) {
	if stored, isFetched := s.findFetched(part); isFetched {
		// The copy keeps a cached part from pinning its extent.
		value, err := t.parse(part, bytes.Clone(stored))
		return value, part.describeCorruption(err)
	}
	if stored := s.findChunked(part); stored != nil {
		if value, err := t.parse(part, stored); err == nil {
			return value, nil
		}
	}
	stored, err := s.readDisk(part)
	if stored == nil || err != nil {
		return nil, err
	}
	if value, err := t.parse(part, stored); err == nil {
		return value, nil
	}
	s.cache.Reject(part.info, part.Location)
	return nil, nil
}

// load returns a part. If that takes a GET it calls fetch, which must retain the part, and may
// fetch what the read needs next in the same round.
func (t *partType[T]) load(s *Source, part extent, fetch func() error) (*T, error) {
	for {
		if value, err := t.find(s, part); value != nil || err != nil {
			return value, err
		}
		if err := fetch(); err != nil {
			return nil, err
		}
	}
}

// hasLocalBlock reports whether a block takes no GET, without decoding it.
func (s *Source) hasLocalBlock(block extent) (bool, error) {
	key := block.getKey()
	if _, isFetched := s.findFetched(block); isFetched || s.decoded[key] != nil || s.cache.Peek(key) != nil || s.findChunked(block) != nil {
		return true, nil
	}
	stored, err := s.readDisk(block)
	return stored != nil && table.VerifyBlock(block.info, block.Location, stored) == nil, err
}

// widenMetadata returns the extent to fetch for a root or a partition.
func (s *Source) widenMetadata(part extent) extent {
	if part.info.MetadataBytes <= maxUncachedMetadataBytes || s.cache.CanStoreMetadata(part.info) {
		part.Location = part.info.GetMetadataLocation()
	}
	return part
}

// loadRoot and loadPartition serve scans, which go on to the following partitions. They therefore
// fetch all of the table's metadata.
func (s *Source) loadRoot(info *table.Info) (*table.Root, error) {
	return roots.load(s, extent{info, info.GetRootLocation()}, func() error { return s.fetchToDisk(extent{info, info.GetMetadataLocation()}) })
}

func (s *Source) loadPartition(info *table.Info, location table.Location) (*table.Partition, error) {
	return partitions.load(s, extent{info, location}, func() error { return s.fetchToDisk(extent{info, info.GetMetadataLocation()}) })
}

// findPartition returns the partition of key in a table, or else the part that takes a GET.
func (s *Source) findPartition(info *table.Info, key *row.Key) (_ *table.Partition, missing extent, _ error) {
	missing = extent{info, info.GetRootLocation()}
	root, err := roots.find(s, missing)
	if root == nil || err != nil {
		return nil, missing, err
	}
	missing.Location = root.GetLocation(root.FindPartition(key))
	partition, err := partitions.find(s, missing)
	return partition, missing, err
}

// loadKeyPartition returns the partition of key in a table. If that takes a GET, the tables that
// listOthers returns share the round.
func (s *Source) loadKeyPartition(info *table.Info, key *row.Key, listOthers func() []*table.Info) (*table.Partition, error) {
	for {
		partition, missing, err := s.findPartition(info, key)
		if partition != nil || err != nil {
			return partition, err
		}
		extents := []extent{s.widenMetadata(missing)}
		for _, other := range listOthers() {
			if partition, missing, err = s.findPartition(other, key); err != nil {
				return nil, err
			} else if partition == nil {
				extents = append(extents, s.widenMetadata(missing))
			}
		}
		if err := s.fetchToDisk(extents...); err != nil {
			return nil, err
		}
	}
}
