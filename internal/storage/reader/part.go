package reader

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxUncachedMetadataBytes is the most metadata that a read fetches whole if the disk cannot keep it.
// Beyond that it fetches the root and then one partition.
const maxUncachedMetadataBytes = 256 << 10

// part is a root, a partition, a block or a value block.
type part struct {
	extent
	// values is the BlockEntry's of a block.
	values table.Location
	// upcoming, unless zero, is the last of the adjacent parts that the read expects to need.
	upcoming table.Location
	// isTransient keeps a part that a task reads once out of the memory cache.
	isTransient bool
	// neededBytes, unless 0, is the end of the last value that the read takes from a value block.
	neededBytes int
}

func newBlockPart(info *table.Info, entry table.BlockEntry) part {
	return part{extent: extent{info, entry.Location}, values: entry.Values}
}

// getMemoryBytes returns the size of decoded, with the stored bytes that it may alias.
func (p *part) getMemoryBytes(decoded any) int64 {
	if metadata, isMetadata := decoded.(interface{ CountIndexBytes() int }); isMetadata {
		return int64(p.StoredBytes + metadata.CountIndexBytes())
	}
	switch {
	case p.values.StoredBytes > 0:
		return int64(p.StoredBytes + p.DecodedBytes)
	case p.isCompressed():
		// The allocator rounds up by as much.
		return int64(p.DecodedBytes + p.DecodedBytes/8)
	}
	return int64(p.StoredBytes)
}

// isCompressed reports whether the decoded part is a copy that does not alias the stored bytes.
func (p *part) isCompressed() bool {
	return p.values.StoredBytes == 0 && p.StoredBytes < p.DecodedBytes
}

// getWorkBytes returns what decoding the part counts against maxLoopBytes.
func (p *part) getWorkBytes() int { return max(p.StoredBytes, p.DecodedBytes) + loopPartBytes }

// partType describes one kind of part.
type partType[T any] struct {
	class cache.Class
	// parse verifies stored, which dst may then alias.
	parse func(p part, stored []byte, dst *T) error
	// getScratch is nil for metadata.
	getScratch func(*loopState) *scratchParts[T]
}

var (
	roots      = partType[table.Root]{class: cache.ClassMetadata, parse: parseRoot}
	partitions = partType[table.Partition]{class: cache.ClassMetadata, parse: parsePartition}
	blocks     = partType[table.Block]{
		parse: parseBlock, getScratch: func(l *loopState) *scratchParts[table.Block] { return &l.blocks },
	}
	valueBlocks = partType[table.ValueBlock]{
		parse: parseValueBlock, getScratch: func(l *loopState) *scratchParts[table.ValueBlock] {
			return &l.valueBlocks
		},
	}
)

func parseRoot(p part, stored []byte, dst *table.Root) error { return dst.Parse(p.info, stored) }

func parsePartition(p part, stored []byte, dst *table.Partition) error {
	return dst.Parse(p.info, p.Location, stored)
}

func parseBlock(p part, stored []byte, dst *table.Block) error {
	if err := table.VerifyBlock(p.info, p.Location, stored); err != nil {
		return err
	}
	return dst.Decode(&table.BlockEntry{Location: p.Location, Values: p.values}, stored)
}

func parseValueBlock(p part, stored []byte, dst *table.ValueBlock) error {
	if err := table.VerifyBlock(p.info, p.Location, stored); err != nil {
		return err
	}
	return dst.DecodePrefix(p.Location, stored, cmp.Or(p.neededBytes, p.DecodedBytes))
}

func (e extent) getKey() cache.Key { return cache.Key{Table: e.info.ID, Offset: e.Offset} }

// find returns a part if that takes no GET, or nil.
func (t *partType[T]) find(s *Source, p *part) (*T, error) {
	key := p.getKey()
	if value, isRetained := s.decoded[key].(*T); isRetained {
		return value, nil
	}
	if value, isCached := s.cache.Get(key).(*T); isCached {
		s.hitCounter.CountHits(1)
		if block, isBlock := any(value).(*table.Block); isBlock {
			block.Prefetch()
		}
		if t.class == cache.ClassData && s.loop != nil && s.loop.hits.selectOne(hitSampleInterval) {
			s.cache.RecordMemoryHit(p.info, p.Location)
		}
		return value, nil
	}
	s.hitCounter.CountMiss()
	if !s.canBlock() {
		return t.readOnLoop(s, p)
	}
	p.neededBytes = 0 // Others may use what a task decodes.
	value, err := t.readLocal(s, p)
	if value == nil || err != nil {
		return nil, err
	}
	if !p.isTransient {
		s.cache.Put(key, t.class, value, p.getMemoryBytes(value))
	}
	if s.decoded == nil {
		s.decoded = map[cache.Key]any{}
	} else if s.decodedBytes > maxRetainedBytes {
		s.dropDecoded()
	}
	s.decoded[key] = value
	return value, s.reserve(&s.decodedBytes, p.getMemoryBytes(value))
}

func (t *partType[T]) readLocal(s *Source, p *part) (*T, error) {
	value := new(T)
	if stored, isFetched := s.findFetched(p.extent); isFetched {
		s.recordMiss(p)
		// The copy keeps a cached part from pinning its extent.
		return value, p.describeCorruption(t.parse(*p, bytes.Clone(stored), value))
	}
	if stored := s.findChunked(p.extent); stored != nil && t.parse(*p, stored, value) == nil {
		return value, nil
	}
	if p.StoredBytes > maxLoopBytes && s.cache.HasOnDisk(p.info, p.Location) {
		// Any number of reads could otherwise hold such a part while they wait for a processor.
		var loadingBytes int64
		if err := s.reserve(&loadingBytes, int64(p.StoredBytes)); err != nil {
			return nil, err
		}
		defer s.release(&loadingBytes)
	}
	stored, err := s.readDisk(p)
	if stored == nil || err != nil {
		return nil, err
	}
	if err := s.countDiskWork(p); err != nil {
		return nil, err
	}
	if t.parse(*p, stored, value) == nil {
		s.hasUsedDisk = true
		return value, nil
	}
	s.lastDiskRead = fetchedExtent{}
	s.cache.Reject(p.info, p.Location)
	return nil, nil
}

func (s *Source) recordMiss(p *part) {
	for _, e := range s.fetched {
		if e.info.ID == p.info.ID && e.Contains(p.Location) && !p.isTransient {
			s.cache.RecordMiss(p.info, p.Location, e.Location, e.stored)
			return
		}
	}
}

// load returns a part. If that takes a GET it calls fetch, which must retain the part, and may
// fetch what the read needs next in the same round.
func (t *partType[T]) load(s *Source, p *part, fetch func() error) (*T, error) {
	for {
		if value, err := t.find(s, p); value != nil || err != nil {
			return value, err
		}
		if err := fetch(); err != nil {
			return nil, err
		}
	}
}

// isLocal reports whether e is expected to take no GET, without reading it.
func (s *Source) isLocal(e extent) bool {
	_, isFetched := s.findFetched(e)
	return isFetched || s.cache.HasOnDisk(e.info, e.Location) || s.findChunked(e) != nil
}

// isDecoded reports whether the part at e is in memory.
func (s *Source) isDecoded(e extent) bool {
	return s.decoded[e.getKey()] != nil || s.cache.Peek(e.getKey()) != nil
}

// widenMetadata returns the extent to fetch for a root or a partition.
func (s *Source) widenMetadata(part extent) extent {
	if part.info.MetadataBytes <= maxUncachedMetadataBytes || s.cache.CanStoreMetadata(part.info) {
		part.Location = part.info.GetMetadataLocation()
	}
	return part
}

// loadRoot and loadPartition serve scans, which go on to the following partitions. They therefore
// fetch all of the table's metadata. That of the tables which listOthers returns shares the round.
func (s *Source) loadRoot(info *table.Info, listOthers func() []*table.Info) (*table.Root, error) {
	return roots.load(s, &part{extent: extent{info, info.GetRootLocation()}}, func() error {
		extents := []extent{{info, info.GetMetadataLocation()}}
		for _, other := range listOthers() {
			root := extent{other, other.GetRootLocation()}
			if !s.isDecoded(root) && !s.isLocal(root) {
				extents = append(extents, extent{other, other.GetMetadataLocation()})
			}
		}
		return s.fetchToDisk(extents...)
	})
}

func (s *Source) loadPartition(info *table.Info, location table.Location) (*table.Partition, error) {
	return partitions.load(s, &part{extent: extent{info, location}}, func() error {
		return s.fetchToDisk(extent{info, info.GetMetadataLocation()})
	})
}

// findPartition returns the partition of key in a table, or else the part that takes a GET.
func (s *Source) findPartition(info *table.Info, key *row.Key) (_ *table.Partition, missing extent, _ error) {
	missing = extent{info, info.GetRootLocation()}
	root, err := roots.find(s, &part{extent: missing})
	if root == nil || err != nil {
		return nil, missing, err
	}
	missing.Location = root.GetLocation(root.FindPartition(key))
	partition, err := partitions.find(s, &part{extent: missing})
	return partition, missing, err
}

// loadKeyPartition returns the partition of key in a table. If that takes a GET, the tables that
// listOthers returns share the round. The read may not need those, so their damage does not fail it.
func (s *Source) loadKeyPartition(
	info *table.Info, key *row.Key, listOthers func() []*table.Info,
) (*table.Partition, error) {
	for {
		partition, missing, err := s.findPartition(info, key)
		if partition != nil || err != nil {
			return partition, err
		}
		extents := []extent{s.widenMetadata(missing)}
		for _, other := range listOthers() {
			partition, missing, err = s.findPartition(other, key)
			if err != nil && !record.IsCorruption(err) {
				return nil, err
			} else if partition == nil && err == nil {
				extents = append(extents, s.widenMetadata(missing))
			}
		}
		err = s.fetchToDisk(extents...)
		if absent, isMissing := errors.AsType[*MissingTableError](err); isMissing && absent.ID != info.ID {
			err = s.fetchToDisk(extents[0])
		}
		if err != nil {
			return nil, err
		}
	}
}
