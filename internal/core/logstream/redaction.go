package logstream

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A segment's PUT is retried for ever, so it can outlast the erasure of an account in it. Later headers have the size
// of each of its fragments, so one that no recovery can need is replaced by as many zeros.

// IsObsolete reports whether the adopted map shows that no recovery needs this process's entries of shard through
// end. Any goroutine may call it.
func (w *Writer) IsObsolete(shard record.ShardID, end record.Position) bool {
	if w.config.GetMap == nil {
		return false
	}
	m := w.config.GetMap()
	entry := &m.Shards[shard]
	// A reader of cluster version 4 would take zeros for damage. Only a learner that stops flushes entries of the
	// current epoch without being a holder, and no commit counts on those.
	return m.ClusterVersion >= clusterversion.V5 && (end.Epoch < entry.DurableEpoch ||
		entry.DurableEpoch == entry.Current().Epoch && end.Epoch == entry.DurableEpoch &&
			!slices.Contains(entry.ListHolders(), w.config.Stream.ID))
}

// isRedacted reports whether a stored fragment without its checksum has only zeros. Any other has an entry.
func isRedacted(encoded []byte) bool {
	return !slices.ContainsFunc(encoded, func(value byte) bool { return value != 0 })
}

// storeSegment is task code, and changes data, which is the stored form of segment.
func (w *Writer) storeSegment(
	ctx context.Context, segment *Segment, data []byte, expiry Expiry,
) (bucket.ObjectInfo, error) {
	if len(segment.Fragments) == 0 {
		return w.createSlot(ctx, segment.Sequence, data)
	}
	redacted := make([]bool, len(segment.Fragments))
	// isSuperseded is nil until the manifests are read.
	var isSuperseded []bool
	needsManifests := func() bool {
		return isSuperseded == nil && w.config.LacksPermit != nil && w.config.LacksPermit()
	}
	findObsolete := func() int {
		for index := range segment.Fragments {
			fragment := &segment.Fragments[index]
			if !redacted[index] &&
				(w.IsObsolete(fragment.Shard, fragment.End()) || isSuperseded != nil && isSuperseded[index]) {
				return index
			}
		}
		return -1
	}
	putContext := w.config.Stream.Client.WithRenewingExpiry(ctx,
		func() bool { return findObsolete() < 0 && !needsManifests() })
	for {
		object, err := w.createSlot(putContext, segment.Sequence, data)
		if !errors.Is(err, bucket.ErrObsolete) {
			return object, err
		}
		if needsManifests() {
			isSuperseded = w.findSuperseded(ctx, segment.Fragments, expiry)
		}
		for index := findObsolete(); index >= 0; index = findObsolete() {
			segment.redactFragment(data, index)
			redacted[index] = true
		}
	}
}

// findSuperseded stands in for the map. It reports for each fragment whether a later epoch has a checkpoint, which any
// erasure of its entries needs. A manifest that cannot be read shows nothing, since a flush comes before an erasure.
func (w *Writer) findSuperseded(ctx context.Context, fragments []ShardFragment, expiry Expiry) []bool {
	isSuperseded := make([]bool, len(fragments))
	if w.config.GetMap().ClusterVersion >= clusterversion.V5 {
		_ = w.config.Stream.Client.Runtime.RunParallel(bucket.WithPriority(ctx, bucket.PriorityFlush), len(fragments),
			expiryShardCount, func(ctx context.Context, index int) error {
				checkpoint, err := expiry.ReadCheckpoint(ctx, fragments[index].Shard)
				isSuperseded[index] = err == nil && checkpoint.Epoch > fragments[index].End().Epoch
				return nil
			})
	}
	return isSuperseded
}

func (s *Segment) redactFragment(data []byte, index int) {
	start, infos := int64(getHeaderBytes(data)), s.directories[len(s.directories)-1].fragments
	for _, info := range infos[:index] {
		start += info.sizeBytes
	}
	encoded := data[start : start+infos[index].sizeBytes-4]
	clear(encoded)
	binary.LittleEndian.PutUint32(data[start+int64(len(encoded)):],
		computeFragmentChecksum(encoded, s.Stream, s.Sequence, infos[index].shard))
}

// isEarlierForm reports whether stored is the segment data from before some of its fragments were redacted.
func isEarlierForm(stored, data []byte) bool {
	if IsSeal(len(data)) || len(stored) != len(data) || !bytes.HasPrefix(stored, data[:getHeaderBytes(data)]) {
		return false
	}
	_, err := DecodeSegment(stored)
	return err == nil
}
