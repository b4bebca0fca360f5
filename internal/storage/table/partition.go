package table

import (
	"cmp"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

var (
	// version1Format encloses the only partition of a table without a root.
	version1Format = codec.Format{Magic: "QTBL", Version: 1}

	errOtherMetadata = fmt.Errorf("%w: the table metadata differs from the checksum in the manifest",
		codec.ErrMalformed)
)

func (i *Info) getRootFormat() codec.Format {
	return codec.Format{Magic: version1Format.Magic, Version: uint8(max(i.GetVersion(), Version2))}
}

// Root is the index of a table's partitions, of which there is at least one. It is immutable.
type Root struct {
	Index
	// offsets repeats those of the partitions, so that finding one in a cache reads no entry.
	offsets []uint32
}

// Parse verifies the bytes at info.GetRootLocation. r then aliases stored.
func (r *Root) Parse(info *Info, stored []byte) error {
	if err := r.parseIndex(info, stored); err != nil {
		return err
	}
	r.offsets = make([]uint32, r.Count())
	for index := range r.offsets {
		r.offsets[index] = uint32(r.GetLocation(index).Offset)
	}
	return nil
}

func (r *Root) parseIndex(info *Info, stored []byte) error {
	if info.IsVersion1() {
		var w blockWriter
		location := info.GetMetadataLocation()
		location.Checksum = info.MetadataChecksum
		w.addLocations(&info.Last, false, location)
		w.finish()
		return r.parseEntries(w.data)
	}
	payload, err := info.getRootFormat().Open(stored)
	if err != nil {
		return fmt.Errorf("table metadata: %w", err)
	}
	if info.ID.computeChecksum(info.GetRootLocation().Offset, payload) != info.MetadataChecksum {
		return errOtherMetadata
	}
	err = r.parse(payload, stripe{parts: info.GetMetadataLocation()}, stripe{}, false)
	if err != nil || r.Count() == 0 {
		return fmt.Errorf("table metadata: %w", codec.ErrMalformed)
	}
	return nil
}

// GetOffset returns the Offset of GetLocation.
func (r *Root) GetOffset(index int) int64 { return int64(r.offsets[index]) }

// CountIndexBytes returns the memory that Parse has allocated.
func (r *Root) CountIndexBytes() int { return r.accounts.countBytes() + 4*len(r.offsets) }

// FindPartition returns the partition that has the row of key if the table does, and the account
// row of key.Account if the table does.
func (r *Root) FindPartition(key *row.Key) int {
	return r.SelectPartition(r.FindCandidates(key.Account), key)
}

// SelectPartition is FindPartition, given the result of FindCandidates.
func (r *Root) SelectPartition(candidates row.Interval, key *row.Key) int {
	return min(r.SearchCandidates(candidates, key), r.Count()-1)
}

// PrefetchPartitionOffset precedes GetOffset for one of candidates.
func (r *Root) PrefetchPartitionOffset(candidates row.Interval) {
	prefetch.Load(&r.offsets[min(candidates.Start, len(r.offsets)-1)])
}

// Partition is the metadata of consecutive blocks, which its Index lists. Its directory begins with
// the last account of the previous partition. It is immutable, and is used in its stored form.
type Partition struct {
	Index
	directory directory
	filter    filter
}

// Parse verifies the bytes at a location from the table's Root. p then aliases stored.
func (p *Partition) Parse(info *Info, location Location, stored []byte) (err error) {
	if info.IsVersion1() {
		stored, err = version1Format.Open(stored)
		if err != nil {
			return fmt.Errorf("table metadata: %w", err)
		}
	}
	if info.ID.computeChecksum(location.Offset, stored) != location.Checksum {
		return errOtherMetadata
	}
	d := codec.NewDecoder(stored)
	hasSummaries := !info.IsVersion1() && d.ReadBool()
	var index Index
	cold, hot := index.locateStripes(info, &d)
	indexErr := index.parse(d.ReadBytes(), cold, hot, info.KeyBytes > 0)
	accounts, directoryErr := parseDirectory(d.ReadBytes(), hasSummaries)
	*p = Partition{index, accounts, d.ReadBytes()}
	if cmp.Or(d.Finish(), indexErr, directoryErr) != nil || len(p.filter)%filterGroupBytes != 0 {
		return fmt.Errorf("table metadata: %w", codec.ErrMalformed)
	}
	return nil
}

// locateStripes sets the base offsets of a partition's index. In format version 4 it reads them from d.
func (x *Index) locateStripes(info *Info, d *codec.Decoder) (cold, hot stripe) {
	coldSection, hotSection := info.GetColdLocation(), info.GetHotLocation()
	switch info.GetVersion() {
	case Version3:
		x.cold.parts = int32(hotSection.Offset)
		return stripe{hotSection, coldSection}, stripe{}
	case Version4:
		hot = divideSection(hotSection, d)
		if areColdKeysHot := d.ReadBool(); areColdKeysHot {
			cold = stripe{divideSection(hotSection, d).parts, coldSection}
		} else {
			cold = divideSection(coldSection, d)
		}
		x.cold.parts = int32(cold.parts.Offset)
		x.hot = baseOffsets{int32(hot.parts.Offset), int32(hotSection.Offset)}
		return cold, hot
	}
	return stripe{parts: coldSection}, stripe{}
}

// divideSection reads the offset within section of a partition's key blocks, which follow any values.
func divideSection(section Location, d *codec.Decoder) stripe {
	valueBytes := int(d.ReadUvarintUpTo(uint64(section.StoredBytes)))
	values := Location{Offset: section.Offset, StoredBytes: valueBytes}
	return stripe{Location{Offset: values.End(), StoredBytes: section.StoredBytes - valueBytes}, values}
}

// CountIndexBytes returns the memory that Parse has allocated.
func (p *Partition) CountIndexBytes() int {
	return p.accounts.countBytes() + p.directory.names.countBytes() + 4*len(p.directory.offsets)
}

// PrefetchFilterHeader precedes PrefetchFilter. A read of several partitions takes each such step for all of them
// before the next, so that the misses of the processor's caches overlap.
func (p *Partition) PrefetchFilterHeader() { prefetch.Load(&p.filter) }

// PrefetchFilter precedes MayContain.
func (p *Partition) PrefetchFilter(keyHash uint64) {
	if len(p.filter) > 0 {
		prefetch.Load(p.filter.getGroup(keyHash))
	}
}

// PrefetchDirectory precedes PrefetchAccount.
func (p *Partition) PrefetchDirectory() {
	p.directory.names.prefetch()
	prefetch.LoadSlice(p.directory.offsets, maxPrefetchBytes)
}

// PrefetchAccount precedes FindAccount, and reports whether that may succeed.
func (p *Partition) PrefetchAccount(name []byte) bool { return p.directory.prefetchAccount(name) }

// MayContain reports whether the filter passes the key with the hash keyHash.
func (p *Partition) MayContain(keyHash uint64) bool { return p.filter.mayContain(keyHash) }

// FindAccount stores the entry of an account in dst, if the partition has it.
func (p *Partition) FindAccount(name []byte, dst *Account) bool { return p.directory.find(name, dst) }

// IterateAccounts returns the account rows of a table from bounds.Start.Account up to bounds.End.
// It calls loadPartition as it reaches each partition, and skips a nil one.
func (r *Root) IterateAccounts(bounds *row.Range, loadPartition func(index int) (*Partition, error)) row.Iterator {
	indexes := r.findPartitions(bounds)
	start := indexes.Start
	return row.Concatenate(indexes.End-start, func(distance int) (row.Iterator, error) {
		p, err := loadPartition(start + distance)
		if p == nil || err != nil {
			return nil, err
		}
		rest := *bounds
		if distance > 0 {
			rest.Start.Account = row.GetNextName(r.GetLastKey(start + distance - 1).Account)
		}
		return &directoryIterator{
			decoder: p.directory.seek(rest.Start.Account), bounds: &rest, hasSummaries: p.directory.hasSummaries,
		}, nil
	})
}
