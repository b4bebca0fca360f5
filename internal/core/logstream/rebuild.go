package logstream

import (
	"bytes"
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// rebuildLastHeader derives the damaged last header of found from the previous header and the last segment's
// fragments. It returns damage unless those are intact and complete. The result may have older durable points, and
// extents instead of the floors that replaced them, as if the writer had learned nothing since the previous segment.
func (s Stream) rebuildLastHeader(ctx context.Context, found *layout, damage error) (*Segment, error) {
	sequence := found.end - 1
	data, err := s.readSlot(ctx, sequence, bucket.Range{})
	if err != nil {
		return nil, err
	}
	fragments := s.decodeWithoutHeader(sequence, data)
	if len(fragments) == 0 {
		return nil, damage
	}
	header := &Segment{}
	if sequence > found.bound.sequence {
		if header, err = s.readHeader(ctx, sequence-1); err != nil {
			return nil, err
		}
		// A filler or a planned segment does not describe the segments before it.
		if len(header.Extents) == 0 {
			return nil, damage
		}
	}
	// The flush time is lost, and an early expiry is safe, so the segment expires with those before it.
	header.directories = append(header.directories, newDirectory(fragments, 1))
	for _, fragment := range fragments {
		index := slices.IndexFunc(header.Extents, func(extent Extent) bool { return extent.Shard == fragment.Shard })
		if index < 0 {
			index = len(header.Extents)
			header.Extents = append(header.Extents, Extent{Shard: fragment.Shard, First: sequence})
		}
		extent := &header.Extents[index]
		extent.Last, extent.End = sequence, record.MaxPosition(extent.End, fragment.End())
		for _, kept := range found.bound.relocatedLogs {
			if kept.shard == extent.Shard {
				extent.End = record.MaxPosition(extent.End, kept.end)
			}
		}
	}
	return header, nil
}

// decodeWithoutHeader returns all fragments of the segment data, or none. Each checksum identifies its shard. The
// header must end with exactly their directory, because a wrong header size or a truncation could hide a fragment.
func (s Stream) decodeWithoutHeader(sequence Sequence, data []byte) (fragments []ShardFragment) {
	headerBytes := getHeaderBytes(data)
	if headerBytes <= sealBytes || headerBytes >= len(data) || data[versionOffset] != segmentFormat.Version {
		return nil
	}
	shardsByMask := map[uint32]record.ShardID{}
	for shard := range clustermap.MaxShardCount {
		id := record.ShardID(shard)
		shardsByMask[computeFragmentChecksum(nil, s.ID, sequence, id)^codec.Checksum(nil)] = id
	}
	for rest := data[headerBytes:]; len(rest) > 0; {
		d := codec.NewDecoder(rest)
		fragment, checksum := record.ReadFragment(&d, nil), d.ReadUint32()
		if d.Failed() || len(fragment.Entries) == 0 {
			return nil
		}
		sizeBytes := countFragmentBytes(fragment)
		shard, isIntact := shardsByMask[checksum^codec.Checksum(rest[:sizeBytes-4])]
		if !isIntact {
			return nil
		}
		fragments, rest = append(fragments, ShardFragment{shard, fragment}), rest[sizeBytes:]
	}
	if listed := newDirectory(fragments, 0); !bytes.HasSuffix(data[:headerBytes-4], listed.appendRows(nil)) {
		return nil
	}
	return fragments
}
