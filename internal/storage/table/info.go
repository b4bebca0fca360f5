package table

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// ID names a table. An epoch has one owner, which never reuses a Number.
type ID struct {
	Shard  record.ShardID
	Epoch  record.Epoch
	Number uint64
}

// FirstCheckpointNumber is added to the Number of a checkpoint's tables, so that a listing shows that they replace
// no other. Earlier releases do not add it, and no process writes that many tables.
const FirstCheckpointNumber = 1_000_000_000_000

// FirstListNumber is added to the Number of a manifest's table list, which is stored and collected like a table.
const FirstListNumber = 2 * FirstCheckpointNumber

// FirstMirroredListNumber replaces FirstListNumber for a list that is stored a second time, mirrorOffset higher. That
// requires cluster version 6.
const (
	FirstMirroredListNumber = FirstListNumber + 2*mirrorOffset
	mirrorOffset            = FirstCheckpointNumber / 4
)

// IsList reports whether id is that of a table list, or of its mirror.
func (id ID) IsList() bool { return id.Number-FirstListNumber < FirstCheckpointNumber }

// HasMirror reports whether id is that of a table list that is stored twice.
func (id ID) HasMirror() bool { return id.Number-FirstMirroredListNumber < mirrorOffset }

// GetMirror requires HasMirror.
func (id ID) GetMirror() ID { return ID{id.Shard, id.Epoch, id.Number + mirrorOffset} }

// ListCopies returns id, and then its mirror if it has one.
func (id ID) ListCopies() []ID {
	if id.HasMirror() {
		return []ID{id, id.GetMirror()}
	}
	return []ID{id}
}

// GetKeyPrefix returns the prefix of the object keys of a shard's tables.
func GetKeyPrefix(shard record.ShardID) string { return fmt.Sprintf("shards/%d/tables/", shard) }

// ObjectKey returns the table's key in the bucket.
func (id ID) ObjectKey() string {
	return fmt.Sprintf("%s%d-%d", GetKeyPrefix(id.Shard), id.Epoch, id.Number)
}

// ParseObjectKey is the inverse of ID.ObjectKey.
func ParseObjectKey(key string) (id ID, isTable bool) {
	rest, isTable := strings.CutPrefix(key, "shards/")
	shard, rest, _ := strings.Cut(rest, "/tables/")
	epoch, number, _ := strings.Cut(rest, "-")
	parse := func(text string, bitCount int) uint64 {
		value, err := strconv.ParseUint(text, 10, bitCount)
		isTable = isTable && err == nil && (text[0] != '0' || len(text) == 1)
		return value
	}
	id = ID{record.ShardID(parse(shard, 32)), record.Epoch(parse(epoch, 32)), parse(number, 64)}
	return id, isTable
}

// computeChecksum returns the checksum of data at offset in the table. It depends on the location,
// so intact bytes of another table or offset fail verification.
func (id ID) computeChecksum(offset int64, data []byte) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	location := (uint64(id.Shard)<<32 | uint64(id.Epoch)) * oddMultiplier
	location = ((location+id.Number)*oddMultiplier + uint64(offset)) * oddMultiplier
	return codec.Checksum(data) ^ uint32(location>>32)
}

// Info is what a manifest records about a table.
type Info struct {
	ID ID
	// First and Last are the inclusive bounds of the table's keys. A table that continues an
	// account repeats its account row, which does not count for First.
	First, Last row.Key
	// DataBytes is the size of the blocks, and so the offset of the metadata.
	DataBytes, MetadataBytes int64
	// MetadataChecksum ties the manifest to the content of the table.
	MetadataChecksum uint32
	// RowCount excludes account rows and request rows.
	RowCount int64
	// TombstoneBytes and RequestBytes estimate the share of those rows in DataBytes.
	TombstoneBytes, RequestBytes int64
	// MaxRequestTimeMs is meaningful if RequestBytes is positive.
	MaxRequestTimeMs int64
	MaxDeletionIndex uint64

	// The remaining fields are 0 in format version 1.

	// RootBytes is the size of the root, which ends the metadata.
	RootBytes int64
	// MaxIndex is the highest log index of any row.
	MaxIndex uint64

	// KeyBytes is the size of the key blocks. It is 0 before format version 3, in which they end DataBytes.
	KeyBytes int64
	// HasSections is true from format version 4 on. HotBytes is then the size of the hot section, which ends DataBytes.
	HasSections bool
	HotBytes    int64
	// FirstExpiryMs is the lowest ExpiresAtMs of the records, or 0. It is stored from format version 4 on.
	FirstExpiryMs int64

	// RunMemo, which is not stored, may be set in the first table of a large run. See manifest.Run.Summarize.
	RunMemo *RunMemo
}

// The format versions of a table.
const (
	Version1 = 1 + iota
	// Version2 has partitions.
	Version2
	// Version3 stores keys apart from values.
	Version3
	// Version4 has a cold and a hot section. It requires cluster version 5.
	Version4
)

// GetVersion returns the table's format version. A table without blocks is the same from version 2 on.
func (i *Info) GetVersion() int {
	switch {
	case i.HasSections:
		return Version4
	case i.KeyBytes > 0:
		return Version3
	case i.IsVersion1():
		return Version1
	}
	return Version2
}

// IsVersion1 reports whether the table has the format without partitions.
func (i *Info) IsVersion1() bool { return i.RootBytes == 0 }

// PrecedesVersion reports whether a rewrite in a format version would change the table's layout.
func (i *Info) PrecedesVersion(version int) bool {
	return i.GetVersion() < version && (i.DataBytes > 0 || i.IsVersion1())
}

// SizeBytes returns the size of the object.
func (i *Info) SizeBytes() int64 { return i.DataBytes + i.MetadataBytes + footerBytes }

// GetColdLocation returns the location of the blocks before GetHotLocation.
func (i *Info) GetColdLocation() Location {
	return Location{StoredBytes: int(i.GetHotLocation().Offset)}
}

// GetHotLocation returns the location of the blocks that most reads need: the hot section, or in format version 3
// the key blocks. It is empty in earlier versions.
func (i *Info) GetHotLocation() Location {
	sizeBytes := i.KeyBytes
	if i.HasSections {
		sizeBytes = i.HotBytes
	}
	return Location{Offset: i.DataBytes - sizeBytes, StoredBytes: int(sizeBytes)}
}

// IsHot reports whether a block is within GetHotLocation.
func (i *Info) IsHot(block Location) bool { return block.Offset >= i.GetHotLocation().Offset }

// getChecksumOffset returns what a block's checksum takes for its offset. A builder does not know that of a key
// block yet, nor that of any block of the hot section. The index ties each checksum to its location in any case.
func (i *Info) getChecksumOffset(block Location) int64 {
	switch {
	case i.HasSections:
		return 0
	case i.IsHot(block):
		return ^(block.Offset - i.GetHotLocation().Offset)
	}
	return block.Offset
}

// GetMetadataLocation returns the location of all partitions and the root.
func (i *Info) GetMetadataLocation() Location {
	return Location{Offset: i.DataBytes, StoredBytes: int(i.MetadataBytes)}
}

// GetRootLocation returns the location of the root, which is empty in version 1.
func (i *Info) GetRootLocation() Location {
	return Location{Offset: i.DataBytes + i.MetadataBytes - i.RootBytes, StoredBytes: int(i.RootBytes)}
}

// CoversAccount reports whether account is within the table's bounds.
func (i *Info) CoversAccount(account []byte) bool {
	return bytes.Compare(i.First.Account, account) <= 0 && bytes.Compare(account, i.Last.Account) <= 0
}

// GetRange returns the lowest range that contains the table's keys.
func (i *Info) GetRange() row.Range {
	end := i.Last
	end.Name = row.GetNextName(end.Name)
	return row.Range{Start: i.First, End: end}
}

// AppendInfo appends the encoding of info, without its shard.
func AppendInfo(dst []byte, info *Info) []byte {
	for _, value := range [...]uint64{
		uint64(info.ID.Epoch), info.ID.Number, uint64(info.DataBytes),
		uint64(info.MetadataBytes), uint64(info.RowCount),
		uint64(info.TombstoneBytes), uint64(info.RequestBytes), uint64(info.MaxRequestTimeMs), info.MaxDeletionIndex,
	} {
		dst = codec.AppendUvarint(dst, value)
	}
	return row.AppendKey(row.AppendKey(codec.AppendUint32(dst, info.MetadataChecksum), &info.First), &info.Last)
}

// AppendInfoExtension appends the fields that follow AppendInfo's in a manifest of version 2 or later.
func AppendInfoExtension(dst []byte, info *Info, manifestVersion uint8) []byte {
	dst = codec.AppendUvarint(dst, uint64(info.RootBytes))
	// Earlier releases follow MaxIndex with a count, from which they estimate the size of heads.
	dst = append(codec.AppendUvarint(dst, info.MaxIndex), 0)
	if manifestVersion >= 3 {
		dst = codec.AppendUvarint(dst, uint64(info.KeyBytes))
	}
	if manifestVersion >= 4 {
		dst = codec.AppendUvarint(codec.AppendBool(dst, info.HasSections), uint64(info.HotBytes))
		dst = codec.AppendUvarint(dst, uint64(info.FirstExpiryMs))
	}
	return dst
}

// ReadInfoExtension is the inverse of AppendInfoExtension.
func ReadInfoExtension(d *codec.Decoder, info *Info, manifestVersion uint8) {
	info.RootBytes = int64(d.ReadUvarint())
	info.MaxIndex, _ = d.ReadUvarint(), d.ReadUvarint()
	if manifestVersion >= 3 {
		info.KeyBytes = int64(d.ReadUvarint())
	}
	if manifestVersion >= 4 {
		info.HasSections, info.HotBytes = d.ReadBool(), int64(d.ReadUvarint())
		info.FirstExpiryMs = int64(d.ReadUvarint())
	}
	if info.KeyBytes != 0 && uint64(info.KeyBytes) >= uint64(info.DataBytes) || info.HasSections && info.KeyBytes == 0 {
		d.Fail()
	}
	if uint64(info.RootBytes) > uint64(info.MetadataBytes) || uint64(info.HotBytes) > uint64(info.DataBytes) {
		d.Fail()
	}
}

// maxTableBytes bounds the sizes that a decoder accepts.
const maxTableBytes = 1 << 30

// ReadInfo is the inverse of AppendInfo. The keys alias the decoder's buffer.
func ReadInfo(d *codec.Decoder, shard record.ShardID) *Info {
	readSize := func() int64 {
		size := d.ReadUvarint()
		if size > maxTableBytes {
			d.Fail()
		}
		return int64(size)
	}
	info := &Info{
		ID:        ID{shard, record.ReadEpoch(d), d.ReadUvarint()},
		DataBytes: readSize(), MetadataBytes: readSize(), RowCount: readSize(),
		TombstoneBytes: readSize(), RequestBytes: readSize(),
		MaxRequestTimeMs: int64(d.ReadUvarint()), MaxDeletionIndex: d.ReadUvarint(),
		MetadataChecksum: d.ReadUint32(), First: row.ReadKey(d), Last: row.ReadKey(d),
	}
	if info.First.Compare(&info.Last) > 0 || info.MetadataBytes == 0 {
		d.Fail()
	}
	return info
}
