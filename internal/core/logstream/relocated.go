package logstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	relocatedLogPrefix     = "remnants/"
	relocatedLogNameFormat = relocatedLogPrefix + "%d-%d-%d-%d-%d-%016x"
)

var relocatedLogFormat = codec.Format{Magic: "QRMN", Version: 2}

// relocatedLog describes an object with the fragments of one shard whose segments expired before its checkpoint.
// Its key has every field but sizeBytes, so a listing tells when it can be deleted, and two trims
// that choose the same key store the same bytes. See also newRetainedSegment.
type relocatedLog struct {
	shard record.ShardID
	// firstEpoch and firstIndex are the lowest of its entries, and end is their highest position.
	firstEpoch record.Epoch
	firstIndex uint64
	end        record.Position
	digest     uint64
	sizeBytes  int64
}

func (r relocatedLog) getKey(stream clustermap.Incarnation) string {
	if r.isRetainedSegment() {
		return getSlotKey(stream, r.getRetainedSequence())
	}
	return getStreamPrefix(stream) + fmt.Sprintf(relocatedLogNameFormat,
		r.shard, r.firstEpoch, r.firstIndex, r.end.Epoch, r.end.Index, r.digest)
}

// countEntries assumes that no two entries have the same index.
func (r relocatedLog) countEntries() uint64 {
	return min(r.end.Index+1-r.firstIndex, uint64(r.sizeBytes))
}

func compareRelocatedLogs(a, b relocatedLog) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), a.end.Compare(b.end), cmp.Compare(a.digest, b.digest))
}

func parseRelocatedLogKey(key string) (parsed relocatedLog, ok bool) {
	stream, name, _ := parseKey(key)
	if !strings.HasPrefix(name, relocatedLogPrefix) {
		return parsed, false
	}
	_, err := fmt.Sscanf(name, relocatedLogNameFormat, &parsed.shard, &parsed.firstEpoch,
		&parsed.firstIndex, &parsed.end.Epoch, &parsed.end.Index, &parsed.digest)
	return parsed, err == nil && parsed.getKey(stream) == key
}

// ParseRelocatedLogKey returns the stream and shard of a relocated log, and false for any other key.
func ParseRelocatedLogKey(key string) (stream clustermap.Incarnation, shard record.ShardID, ok bool) {
	stream, _, _ = parseKey(key)
	parsed, ok := parseRelocatedLogKey(key)
	return stream, parsed.shard, ok
}

func listRelocatedLogs(objects []bucket.ObjectInfo) (relocatedLogs []relocatedLog) {
	for _, object := range objects {
		if parsed, ok := parseRelocatedLogKey(object.Key); ok {
			parsed.sizeBytes = object.SizeBytes
			relocatedLogs = append(relocatedLogs, parsed)
		}
	}
	return relocatedLogs
}

// holdsRelocatedLog reports whether one of relocated logs has an entry of shard that is not after limit.
func holdsRelocatedLog(relocatedLogs []relocatedLog, shard record.ShardID, limit record.Position) bool {
	return slices.ContainsFunc(relocatedLogs, func(kept relocatedLog) bool {
		return kept.shard == shard && !record.Position{Epoch: kept.firstEpoch, Index: kept.firstIndex}.IsAfter(limit)
	})
}

func appendRelocatedLogs(dst []byte, relocatedLogs []relocatedLog) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(relocatedLogs)))
	for _, kept := range relocatedLogs {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(kept.shard)), uint64(kept.firstEpoch))
		dst = record.AppendPosition(codec.AppendUvarint(dst, kept.firstIndex), kept.end)
		dst = codec.AppendUint32(codec.AppendUint64(dst, kept.digest), uint32(kept.sizeBytes))
	}
	return dst
}

func readRelocatedLogs(d *codec.Decoder) (relocatedLogs []relocatedLog) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		shard, firstEpoch := record.ReadShardID(d), record.ReadEpoch(d)
		relocatedLogs = append(relocatedLogs, relocatedLog{
			shard, firstEpoch, d.ReadUvarint(), record.ReadPosition(d), d.ReadUint64(), int64(d.ReadUint32()),
		})
	}
	return relocatedLogs
}

// DecodeRelocatedLog returns the fragments of a relocated log. Their entries alias data.
func DecodeRelocatedLog(data []byte) (fragments []record.Fragment, err error) {
	payload, err := relocatedLogFormat.Open(data)
	if err != nil {
		return nil, err
	}
	d := codec.NewDecoder(payload)
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		fragments = append(fragments, record.ReadFragment(&d, nil))
	}
	return fragments, d.Finish()
}

// writeRelocatedLog stores fragments, which must not be empty.
func (s Stream) writeRelocatedLog(
	ctx context.Context, shard record.ShardID, fragments []record.Fragment,
) (relocatedLog, error) {
	kept := relocatedLog{shard: shard, firstEpoch: fragments[0].First().Epoch, firstIndex: fragments[0].First().Index}
	data := codec.AppendUvarint(relocatedLogFormat.Begin(nil), uint64(len(fragments)))
	for _, fragment := range fragments {
		kept.firstEpoch, kept.firstIndex = min(kept.firstEpoch, fragment.First().Epoch),
			min(kept.firstIndex, fragment.First().Index)
		data, kept.end = record.AppendFragment(data, fragment), record.MaxPosition(kept.end, fragment.End())
	}
	data = relocatedLogFormat.End(data, 0)
	kept.digest, kept.sizeBytes = xxhash.Sum64(data), int64(len(data))
	return kept, s.Client.Create(ctx, kept.getKey(s.ID), data)
}

// readRelocatedLog calls visit with each fragment of kept, which is valid only during the call.
func (s Stream) readRelocatedLog(ctx context.Context, kept relocatedLog, visit func(ShardFragment)) error {
	key := kept.getKey(s.ID)
	object, err := s.Client.Get(ctx, key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		if bound, _, boundErr := s.readBound(ctx); boundErr != nil || bound.covers(kept) {
			return cmp.Or(boundErr, errCollected)
		}
		return record.NewCorruptionError(key, err)
	}
	if err != nil {
		return err
	}
	defer bufferpool.Put(object.Data)
	if kept.isRetainedSegment() {
		return s.visitRetainedSegment(kept, object.Data, visit)
	}
	fragments, err := DecodeRelocatedLog(object.Data)
	if digest := xxhash.Sum64(object.Data); err != nil || digest != kept.digest {
		return record.NewCorruptionError(key, cmp.Or(err, fmt.Errorf("its digest is %016x", digest)))
	}
	for _, fragment := range fragments {
		visit(ShardFragment{kept.shard, fragment})
	}
	return nil
}
