package storage

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// heatInterval separates a shard's hints that carry its heat, while its manifest stays the same.
	heatInterval = 30 * time.Second
	// maxHeatBytes describes at least 2 GiB of a shard, and delays other frames on a 1 Gbit/s link by 1 ms.
	maxHeatBytes = 128 << 10
)

// CacheHint is what a shard's owner tells the nodes that follow the shard. No answer depends on it.
type CacheHint struct {
	Shard record.ShardID
	// Sequence is that of the owner's manifest.
	Sequence uint64
	// Heat is empty, or a result of cache.Cache.EncodeHeat.
	Heat []byte
}

// AppendTo appends the encoding: shard u32, sequence u64, and the heat.
func (h *CacheHint) AppendTo(dst []byte) []byte {
	return append(codec.AppendUint64(codec.AppendUint32(dst, uint32(h.Shard)), h.Sequence), h.Heat...)
}

// HandleCacheHint takes an encoded CacheHint, which is valid only during the call.
func (e *Engine) HandleCacheHint(payload []byte) error {
	d := codec.NewDecoder(payload)
	hint := CacheHint{record.ShardID(d.ReadUint32()), d.ReadUint64(), d.ReadRest()}
	f := e.findFollowedShard(hint.Shard)
	if err := d.Finish(); err != nil || f == nil {
		return err
	}
	f.hintedSequence = max(f.hintedSequence, hint.Sequence)
	if len(hint.Heat) > 0 {
		f.heat = append([]byte(nil), hint.Heat...)
	}
	return nil
}

// hintState is what an open shard has last announced.
type hintState struct {
	sequence uint64
	heatAt   time.Duration
}

// RequestCacheHint has the next call of SendCacheHints describe the shard, for a node that has begun to follow it.
// That node needs the table list too.
func (e *Engine) RequestCacheHint(id record.ShardID) {
	if s := e.FindShard(id); s != nil {
		s.hints.heatAt, s.tableList.isCheckedForFollowers = 0, false
	}
}

// SendCacheHints passes to send, now or later on the loop, the hints that are due: one for each new manifest, and
// one with the heat soon after that and in each heatInterval.
func (e *Engine) SendCacheHints(send func(*CacheHint)) {
	now := e.executor.Now()
	for _, s := range e.shards {
		if s.manifest == nil || s.manifest.Sequence == 0 ||
			s.manifest.Sequence == s.hints.sequence && now < s.hints.heatAt {
			continue
		}
		hint := &CacheHint{Shard: s.id, Sequence: s.manifest.Sequence}
		isHeatDue := now >= s.hints.heatAt
		if hint.Sequence != s.hints.sequence {
			// A later owner cannot tell what a merge's output has inherited. The cache gets the manifest meanwhile.
			s.hints.heatAt = min(s.hints.heatAt, now+2*cacheUpdateInterval)
		}
		s.hints.sequence = hint.Sequence
		if isHeatDue {
			s.hints.heatAt = now + e.executor.Jitter(heatInterval)
		}
		if !isHeatDue || !e.config.Cache.HasDisk() {
			send(hint)
			continue
		}
		e.executor.Spawn(func(context.Context) func() {
			hint.Heat = e.config.Cache.EncodeHeat(hint.Shard, maxHeatBytes)
			return func() { send(hint) }
		})
	}
}
