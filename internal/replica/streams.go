package replica

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/clustermap"
	"github.com/wuhollow/qshard/internal/logstream"
	"github.com/wuhollow/qshard/internal/record"
)

// minStreamReadBytes lets a node with a small buffer still read small segments in parallel.
const minStreamReadBytes = 4 << 20

type streamReader struct {
	*shard
	// attempt is obsolete once it is no longer the shard's recovery.
	attempt *recovery
}

// streamRead is one pass over a stream, for all recoveries that asked for it in time.
type streamRead struct {
	stream     clustermap.Incarnation
	shouldSeal bool
	readers    []streamReader
	isStarted  bool
}

// requestStream asks, once, for the shard's entries in a stream. Only the stream of a dead process
// may be sealed.
func (h *Host) requestStream(s *shard, stream clustermap.Incarnation, shouldSeal bool) {
	if s.recovery.findStream(stream) != nil {
		return
	}
	s.recovery.streams = append(s.recovery.streams, streamResult{stream: stream})
	index := slices.IndexFunc(h.streamReads, func(read *streamRead) bool {
		return read.stream == stream && read.shouldSeal == shouldSeal && !read.isStarted
	})
	if index < 0 {
		index, h.streamReads = len(h.streamReads), append(h.streamReads, &streamRead{stream: stream, shouldSeal: shouldSeal})
	}
	h.streamReads[index].readers = append(h.streamReads[index].readers, streamReader{s, s.recovery})
}

// startStreamReads runs one pass over a stream at a time, so that later requests share the next.
func (h *Host) startStreamReads() {
	for _, read := range h.streamReads {
		isBusy := slices.ContainsFunc(h.streamReads, func(other *streamRead) bool { return other.stream == read.stream && other.isStarted })
		if isBusy {
			continue
		}
		read.isStarted = true
		request := h.newStreamRequest(read)
		h.Executor.Spawn(func(ctx context.Context) func() {
			stream := logstream.Stream{Client: h.Bucket, ID: read.stream}
			contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityRecovery), request)
			return func() { h.completeStreamRead(read, contents, err) }
		})
	}
}

// newStreamRequest spares a replica the entries that it or the checkpoint holds, which are minutes of the stream.
func (h *Host) newStreamRequest(read *streamRead) logstream.Request {
	request := logstream.Request{
		HeldIndexes: map[record.ShardID]uint64{}, ShouldSeal: read.shouldSeal, BufferBytes: max(h.Limits.BufferBytes/2, minStreamReadBytes),
	}
	for _, reader := range read.readers {
		if reader.recovery != reader.attempt {
			continue
		}
		r := reader.attempt
		request.Shards = append(request.Shards, reader.id)
		heldIndex := r.checkpoint.Position.Index
		if reader.log.base.Index <= heldIndex {
			heldIndex = max(heldIndex, reader.durable.Index)
		}
		if heldIndex > 0 && !r.isRetry {
			request.HeldIndexes[reader.id], r.hasReadTails = heldIndex, true
		}
	}
	return request
}

func (h *Host) completeStreamRead(read *streamRead, contents logstream.Contents, err error) {
	h.streamReads = slices.DeleteFunc(h.streamReads, func(other *streamRead) bool { return other == read })
	for _, reader := range read.readers {
		switch {
		case reader.recovery != reader.attempt:
		case err != nil:
			h.failRecovery(reader.shard, toFailure(err))
		default:
			h.handleStreamContents(reader.shard, read.stream, contents)
		}
	}
}
