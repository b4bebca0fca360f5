package logstream

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// groupSegmentCount consecutive segments form a group. Each repeats the directories of the earlier
// ones in its group, so one GET locates the fragments of all. See journal/decisions/segment-directories.md.
const groupSegmentCount = 16

// fragmentInfo describes a stored fragment.
type fragmentInfo struct {
	shard      record.ShardID
	first      record.Position
	entryCount uint64
	sizeBytes  int64
}

// directory lists the fragments of a segment in their stored order. The last one ends the object.
type directory struct {
	// timeMs is the Unix time of the flush, or 0 if unknown.
	timeMs    int64
	fragments []fragmentInfo
	// isCollected stands for the directory of a segment that a trim has overtaken.
	isCollected bool
}

func newDirectory(fragments []ShardFragment, timeMs int64) directory {
	infos := make([]fragmentInfo, len(fragments))
	for index, fragment := range fragments {
		infos[index] = fragmentInfo{
			fragment.Shard, fragment.First(), uint64(len(fragment.Entries)), countFragmentBytes(fragment.Fragment),
		}
	}
	return directory{timeMs: timeMs, fragments: infos}
}

func (d *directory) countBytes() (sizeBytes int64) {
	for _, info := range d.fragments {
		sizeBytes += info.sizeBytes
	}
	return sizeBytes
}

func appendDirectories(dst []byte, directories []directory) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(directories)))
	for _, listed := range directories {
		dst = listed.appendRows(codec.AppendUvarint(dst, uint64(listed.timeMs)))
	}
	return dst
}

func (d *directory) appendRows(dst []byte) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(d.fragments)))
	for _, info := range d.fragments {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(info.shard)), uint64(info.first.Epoch))
		dst = codec.AppendUvarint(dst, info.first.Index)
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, info.entryCount), uint64(info.sizeBytes))
	}
	return dst
}

// readDirectories decodes those in the header of the segment with the given sequence.
func readDirectories(d *codec.Decoder, sequence Sequence) []directory {
	count := d.ReadCount()
	if count == 0 || count > int(sequence%groupSegmentCount)+1 {
		d.Fail()
		return nil
	}
	directories := make([]directory, count)
	for index := range directories {
		listed := &directories[index]
		listed.timeMs, listed.fragments = int64(d.ReadUvarint()), make([]fragmentInfo, d.ReadCount())
		for fragmentIndex := range listed.fragments {
			shard := record.ReadShardID(d)
			first := record.Position{Epoch: record.ReadEpoch(d), Index: d.ReadUvarint()}
			entryCount, sizeBytes := d.ReadUvarint(), d.ReadUvarint()
			if sizeBytes <= fragmentOverheadBytes || sizeBytes > math.MaxUint32 || entryCount > sizeBytes {
				d.Fail()
			}
			listed.fragments[fragmentIndex] = fragmentInfo{shard, first, entryCount, int64(sizeBytes)}
		}
	}
	return directories
}

// directoryIndex has the directories that are known. A segment without one must be read whole.
type directoryIndex map[Sequence]*directory

// addHeader adds the directories from the header of the segment last.
func (x directoryIndex) addHeader(last Sequence, directories []directory) {
	for index := range directories {
		x[last-Sequence(len(directories)-1-index)] = &directories[index]
	}
}

// mayList is false if the directory of a segment shows that it has no fragment of shard.
func (x directoryIndex) mayList(sequence Sequence, shard record.ShardID) bool {
	listed := x[sequence]
	return listed == nil || listed.isCollected ||
		slices.ContainsFunc(listed.fragments, func(info fragmentInfo) bool { return info.shard == shard })
}

// indexDirectories returns those of the last header, or nil if the stream has none.
func (l *layout) indexDirectories() directoryIndex {
	if len(l.directories) == 0 {
		return nil
	}
	index := directoryIndex{}
	index.addHeader(l.end-1, l.directories)
	return index
}

func listSequences(first, end Sequence) (sequences []Sequence) {
	for sequence := first; sequence < end; sequence++ {
		sequences = append(sequences, sequence)
	}
	return sequences
}

// loadDirectories adds those of the ascending sequences to index, unless that is nil. It skips a
// header that is damaged.
func (s Stream) loadDirectories(
	ctx context.Context, index directoryIndex, sequences []Sequence, request *Request,
) error {
	if index == nil {
		return nil
	}
	var groupEnds []Sequence
	for _, sequence := range slices.Backward(sequences) {
		if index[sequence] == nil {
			groupEnds = append(groupEnds, sequence)
		}
	}
	groupEnds = slices.CompactFunc(groupEnds, func(a, b Sequence) bool {
		return a/groupSegmentCount == b/groupSegmentCount
	})
	groups := make([][]directory, len(groupEnds))
	sizeBytes := min(s.getHeaderReadBytes(), request.Window.getMaxRangeBytes())
	err := s.Client.Runtime.RunParallel(ctx, len(groups), maxParallelReads, func(ctx context.Context, group int) error {
		return s.runWindowed(ctx, request, sizeBytes, func(ctx context.Context, windowed Stream) error {
			header, err := windowed.readHeader(ctx, groupEnds[group])
			switch {
			case err == nil:
				groups[group] = header.directories
			case errors.Is(err, errCollected):
				groups[group] = slices.Repeat([]directory{{isCollected: true}},
					int(groupEnds[group]%groupSegmentCount)+1)
			case !record.IsCorruption(err):
				return err
			}
			return nil
		})
	})
	for group, directories := range groups {
		index.addHeader(groupEnds[group], directories)
	}
	return err
}
