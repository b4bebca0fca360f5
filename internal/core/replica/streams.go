package replica

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

type streamReader struct {
	*shard
	// attempt is obsolete once it is no longer the shard's recovery.
	attempt *recovery
}

func (r streamReader) isCurrent() bool { return r.recovery == r.attempt }

// streamRead is one pass over a stream, for all recoveries that asked for it in time.
type streamRead struct {
	stream     clustermap.Incarnation
	shouldSeal bool
	readers    []streamReader
	// request is nil until the read starts.
	request *logstream.Request
}

// requestStream asks, once, for the shard's entries in a stream. Only the stream of a dead process
// may be sealed.
func (h *Host) requestStream(s *shard, stream clustermap.Incarnation, shouldSeal bool) {
	if s.recovery.findStream(stream) != nil {
		return
	}
	s.recovery.streams = append(s.recovery.streams, streamResult{stream: stream})
	index := slices.IndexFunc(h.streamReads, func(read *streamRead) bool {
		return read.stream == stream && read.shouldSeal == shouldSeal && read.request == nil
	})
	if index < 0 {
		index, h.streamReads = len(h.streamReads), append(h.streamReads, &streamRead{stream: stream, shouldSeal: shouldSeal})
	}
	h.streamReads[index].readers = append(h.streamReads[index].readers, streamReader{s, s.recovery})
}

// startStreamReads runs one pass over a stream at a time, so that later requests share the next. It
// cancels a pass that no recovery awaits any more.
func (h *Host) startStreamReads() {
	for _, read := range h.streamReads {
		if read.request != nil && !slices.ContainsFunc(read.readers, streamReader.isCurrent) {
			read.request.IsCancelled.Store(true)
		}
		isBusy := slices.ContainsFunc(h.streamReads, func(other *streamRead) bool { return other.stream == read.stream && other.request != nil })
		if isBusy {
			continue
		}
		read.request = h.newStreamRequest(read)
		h.Executor.Spawn(func(ctx context.Context) func() {
			stream := logstream.Stream{Client: h.Bucket, ID: read.stream}
			contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityRecovery), read.request)
			return func() { h.completeStreamRead(read, contents, err) }
		})
	}
}

// newStreamRequest spares a replica the entries that it or the checkpoint holds, which are minutes of the stream.
func (h *Host) newStreamRequest(read *streamRead) *logstream.Request {
	request := &logstream.Request{HeldIndexes: map[record.ShardID]uint64{}, ShouldSeal: read.shouldSeal, Window: &h.streamWindow}
	for _, reader := range read.readers {
		if !reader.isCurrent() {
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
		case !reader.isCurrent():
		case err != nil:
			h.failRecovery(reader.shard, toFailure(err))
		default:
			h.handleStreamContents(reader.shard, read.stream, contents)
		}
	}
}
