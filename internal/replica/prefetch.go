package replica

import (
	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/prefetch"
	"github.com/wuhollow/qshard/internal/wire"
)

// PrefetchFrame loads what handling the frame will touch: first its shard, and in the second pass
// what that points to. A shard is used only every few milliseconds, and is rarely in the cache.
func (h *Host) PrefetchFrame(frameType wire.FrameType, body []byte, isSecondPass bool) {
	var id record.ShardID
	switch frameType {
	case wire.FrameWrite:
		id = record.SelectShard(record.HashAccount(record.ViewWrite(body).Account), len(h.shards))
	case wire.FrameAppend, wire.FrameAppendReply:
		d := codec.NewDecoder(body)
		id = readHeader(&d).shard
	default:
		return
	}
	if int(id) >= len(h.shards) || h.shards[id] == nil {
		return
	}
	s := h.shards[id]
	if !isSecondPass {
		prefetch.Load(s)
		return
	}
	if s.owner != nil {
		prefetch.Load(s.owner)
	}
	if frameType != wire.FrameAppendReply {
		prefetchNext(s.log.entries)
		prefetchNext(s.log.infos)
		open := s.log.openChunk
		prefetch.LoadBytes(open[len(open):cap(open)], len(body))
	}
}

// prefetchNext loads the element that an append would store.
func prefetchNext[T any](elements []T) {
	if count := len(elements); count < cap(elements) {
		prefetch.Load(&elements[:count+1][count])
	}
}
