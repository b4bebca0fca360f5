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
	remnantPrefix     = "remnants/"
	remnantNameFormat = remnantPrefix + "%d-%d-%d-%d-%d-%016x"
)

var remnantFormat = codec.Format{Magic: "QRMN", Version: 2}

// remnant describes an object with the runs of one shard whose segments expired before its checkpoint.
// Its key has every field but sizeBytes, so a listing tells when it can be deleted, and two trims
// that choose the same key store the same bytes.
type remnant struct {
	shard record.ShardID
	// firstEpoch and firstIndex are the lowest of its entries, and end is their highest position.
	firstEpoch record.Epoch
	firstIndex uint64
	end        record.Position
	digest     uint64
	sizeBytes  int64
}

func (r remnant) getKey(stream clustermap.Incarnation) string {
	return getStreamPrefix(stream) + fmt.Sprintf(remnantNameFormat, r.shard, r.firstEpoch, r.firstIndex, r.end.Epoch, r.end.Index, r.digest)
}

// countEntries assumes that no two entries have the same index.
func (r remnant) countEntries() uint64 { return min(r.end.Index+1-r.firstIndex, uint64(r.sizeBytes)) }

func compareRemnants(a, b remnant) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), a.end.Compare(b.end), cmp.Compare(a.digest, b.digest))
}

func parseRemnantKey(key string) (parsed remnant, ok bool) {
	stream, name, _ := parseKey(key)
	if !strings.HasPrefix(name, remnantPrefix) {
		return parsed, false
	}
	_, err := fmt.Sscanf(name, remnantNameFormat, &parsed.shard, &parsed.firstEpoch, &parsed.firstIndex, &parsed.end.Epoch, &parsed.end.Index, &parsed.digest)
	return parsed, err == nil && parsed.getKey(stream) == key
}

// ParseRemnantKey returns the stream and shard of a remnant, and false for any other key.
func ParseRemnantKey(key string) (stream clustermap.Incarnation, shard record.ShardID, ok bool) {
	stream, _, _ = parseKey(key)
	parsed, ok := parseRemnantKey(key)
	return stream, parsed.shard, ok
}

func listRemnants(objects []bucket.ObjectInfo) (remnants []remnant) {
	for _, object := range objects {
		if parsed, ok := parseRemnantKey(object.Key); ok {
			parsed.sizeBytes = object.SizeBytes
			remnants = append(remnants, parsed)
		}
	}
	return remnants
}

// holdsRemnant reports whether one of remnants has an entry of shard that is not after limit.
func holdsRemnant(remnants []remnant, shard record.ShardID, limit record.Position) bool {
	return slices.ContainsFunc(remnants, func(kept remnant) bool {
		return kept.shard == shard && !record.Position{Epoch: kept.firstEpoch, Index: kept.firstIndex}.IsAfter(limit)
	})
}

func appendRemnants(dst []byte, remnants []remnant) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(remnants)))
	for _, kept := range remnants {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(kept.shard)), uint64(kept.firstEpoch))
		dst = record.AppendPosition(codec.AppendUvarint(dst, kept.firstIndex), kept.end)
		dst = codec.AppendUint32(codec.AppendUint64(dst, kept.digest), uint32(kept.sizeBytes))
	}
	return dst
}

func readRemnants(d *codec.Decoder) (remnants []remnant) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		shard, firstEpoch := record.ShardID(d.ReadUvarint()), record.Epoch(d.ReadUvarint())
		remnants = append(remnants, remnant{shard, firstEpoch, d.ReadUvarint(), record.ReadPosition(d), d.ReadUint64(), int64(d.ReadUint32())})
	}
	return remnants
}

// DecodeRemnant returns the runs of a remnant. Their entries alias data.
func DecodeRemnant(data []byte) (runs []record.Run, err error) {
	payload, err := remnantFormat.Open(data)
	if err != nil {
		return nil, err
	}
	d := codec.NewDecoder(payload)
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		runs = append(runs, record.ReadRun(&d, nil))
	}
	return runs, d.Finish()
}

// writeRemnant stores runs, which must not be empty.
func (s Stream) writeRemnant(ctx context.Context, shard record.ShardID, runs []record.Run) (remnant, error) {
	kept := remnant{shard: shard, firstEpoch: runs[0].First().Epoch, firstIndex: runs[0].First().Index}
	data := codec.AppendUvarint(remnantFormat.Begin(nil), uint64(len(runs)))
	for _, run := range runs {
		kept.firstEpoch, kept.firstIndex = min(kept.firstEpoch, run.First().Epoch), min(kept.firstIndex, run.First().Index)
		data, kept.end = record.AppendRun(data, run), record.MaxPosition(kept.end, run.End())
	}
	data = remnantFormat.End(data, 0)
	kept.digest, kept.sizeBytes = xxhash.Sum64(data), int64(len(data))
	return kept, s.Client.Create(ctx, kept.getKey(s.ID), data)
}

// readRemnant calls visit with each run of kept, which is valid only during the call.
func (s Stream) readRemnant(ctx context.Context, kept remnant, visit func(ShardRun)) error {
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
	runs, err := DecodeRemnant(object.Data)
	if digest := xxhash.Sum64(object.Data); err != nil || digest != kept.digest {
		return record.NewCorruptionError(key, cmp.Or(err, fmt.Errorf("its digest is %016x", digest)))
	}
	for _, run := range runs {
		visit(ShardRun{kept.shard, run})
	}
	return nil
}
