package recovery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A recovery that misses a pass needs a whole further one, so a pass starts only once its requests
// have paused. Those of one failover follow replies of peers or of the bucket, and those of queued
// recoveries follow the checkpoints that free memory.
const (
	batchDelay       = 50 * time.Millisecond
	queuedBatchDelay = time.Second
	maxBatchDelay    = 5 * time.Second
)

// streamReader is one recovery's part in a streamRead.
type streamReader struct {
	recovery *Recovery
	// memory takes the entries after heldIndex. If it is nil, only the stream's end is read, and the
	// stream is sealed if its process is dead.
	memory    *claim
	heldIndex uint64
	limit     *logstream.ReadLimit
	// isPreview reads only the end, without a seal.
	isPreview bool
	isCurrent func() bool
	onRead    func(logstream.Contents)
}

// readKind is equal for the requests that can share a pass.
type readKind struct {
	stream               clustermap.Incarnation
	isEndOnly, isPreview bool
}

// streamRead is one pass over a stream, for all recoveries that asked for it in time.
type streamRead struct {
	readKind
	readers []streamReader
	// requestedAt is the time of the first request.
	requestedAt, startAt time.Duration
	// previousLayout is that of the pass for which this one has waited, if the stream is sealed.
	previousLayout *logstream.Layout
	// request is nil until the read starts.
	request *logstream.Request
}

func (read *streamRead) listCurrentReaders() []streamReader {
	return slices.DeleteFunc(slices.Clone(read.readers), func(reader streamReader) bool { return !reader.isCurrent() })
}

func (m *Manager) findPendingRead(kind readKind) *streamRead {
	for _, read := range m.streamReads {
		if read.readKind == kind && read.request == nil {
			return read
		}
	}
	return nil
}

func (m *Manager) requestStream(stream clustermap.Incarnation, reader streamReader) {
	kind := readKind{stream, reader.memory == nil, reader.isPreview}
	read := m.findPendingRead(kind)
	if read == nil {
		read = &streamRead{readKind: kind, requestedAt: m.config.Executor.Now()}
		m.streamReads = append(m.streamReads, read)
	}
	read.readers = append(read.readers, reader)
	if read.isEndOnly {
		return
	}
	delay := batchDelay
	if reader.recovery.neededBytes > 0 && m.hasQueuedRecovery() {
		delay = queuedBatchDelay
	}
	read.startAt = min(m.config.Executor.Now()+delay, read.requestedAt+maxBatchDelay)
}

func (m *Manager) countRunningPasses(read *streamRead) (count int) {
	for _, other := range m.streamReads {
		if other.readKind == read.readKind && other.request != nil {
			count++
		}
	}
	return count
}

// getMaxPassCount lets the recoveries that just missed a pass run a second one, unless memory is short.
func (m *Manager) getMaxPassCount(read *streamRead) int {
	if read.isEndOnly || m.hasQueuedRecovery() {
		return 1
	}
	return 2
}

func (m *Manager) hasQueuedRecovery() bool {
	return slices.ContainsFunc(m.recoveries, func(r *Recovery) bool { return r.phase == phaseQueued })
}

// startStreamReads limits the passes of each kind over a stream, so that later requests share
// the next. It cancels a pass that no recovery awaits any more.
func (m *Manager) startStreamReads() {
	m.streamReads = slices.DeleteFunc(m.streamReads, func(read *streamRead) bool {
		isObsolete := !slices.ContainsFunc(read.readers, func(reader streamReader) bool { return reader.isCurrent() })
		if isObsolete && read.request != nil {
			read.request.IsCancelled.Store(true)
		}
		return isObsolete && read.request == nil
	})
	for _, read := range m.streamReads {
		if read.request != nil || m.config.Executor.Now() < read.startAt ||
			m.countRunningPasses(read) >= m.getMaxPassCount(read) || m.isAwaitingListing(read) {
			continue
		}
		read.request = m.newStreamRequest(read)
		if read.isPreview || read.request.ShouldSeal {
			read.request.Listing = m.takeListing(read)
		} else if !read.isEndOnly && read.request.Layout == nil {
			read.request.Listing = m.maybeReuseListing(read)
		}
		// A node owns at most about twice its share.
		ownedShardCount := 2 * len(m.current.Shards) / max(len(m.current.Target.Nodes), 2)
		stream := logstream.Stream{
			Client: m.config.Bucket, ID: read.stream, OwnedShardCount: ownedShardCount,
			HasFlushed: m.current.HasFlushed(read.stream),
		}
		m.config.Executor.Spawn(func(ctx context.Context) func() {
			contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityRecovery), read.request)
			return func() { m.completeStreamRead(read, contents, err) }
		})
	}
}

func (m *Manager) shouldSeal(read *streamRead) bool {
	return read.isEndOnly && !read.isPreview && m.current.GetState(read.stream) == clustermap.Dead
}

func (m *Manager) newStreamRequest(read *streamRead) *logstream.Request {
	claims := map[record.ShardID]*claim{}
	request := &logstream.Request{
		HeldIndexes: map[record.ShardID]uint64{}, Limits: map[record.ShardID]*logstream.ReadLimit{},
		Window:     &m.streamWindow,
		ShouldSeal: m.shouldSeal(read),
		Admit:      func(shard record.ShardID, sizeBytes int64) bool { return claims[shard].take(sizeBytes) },
		OnDrop:     func(shard record.ShardID, sizeBytes int64) { claims[shard].shrink(sizeBytes) },
	}
	for _, reader := range read.readers {
		if !reader.isCurrent() {
			continue
		}
		shard := reader.recovery.header.Shard
		request.Shards, claims[shard] = append(request.Shards, shard), reader.memory
		request.Limits[shard] = reader.limit
		if dead := reader.recovery.findDeadStream(read.stream); dead != nil && dead.layout != nil &&
			dead.previewedEndKey == "" {
			request.Layout = dead.layout
		}
		if read.isEndOnly {
			request.HeldIndexes[shard] = math.MaxUint64
		} else if reader.heldIndex > 0 {
			request.HeldIndexes[shard] = reader.heldIndex
		}
	}
	if request.Layout == nil && !read.isEndOnly {
		request.Layout = read.maybeReuseLayout()
	}
	return request
}

// maybeReuseLayout spares a pass the LIST, which is as slow as a PUT, if all its recoveries have a preview, or have
// measured their logs in an earlier one, or if it has waited for another pass.
// Their ends are fixed, so a segment that the layout lacks can only leave an entry missing.
func (read *streamRead) maybeReuseLayout() (longest *logstream.Layout) {
	readers := read.listCurrentReaders()
	for _, reader := range readers {
		layout := cmp.Or(reader.recovery.layouts[read.stream], read.previousLayout)
		if layout == nil {
			return nil
		}
		if longest == nil || layout.IsLongerThan(longest) {
			longest = layout
		}
	}
	for _, reader := range readers {
		reader.recovery.assembly.hasEarlierLayout = true
	}
	return longest
}

func (m *Manager) completeStreamRead(read *streamRead, contents logstream.Contents, err error) {
	m.streamReads = slices.DeleteFunc(m.streamReads, func(other *streamRead) bool { return other == read })
	if next := m.findPendingRead(read.readKind); next != nil && !read.isEndOnly && contents.IsSealed {
		next.previousLayout = contents.Layout
	}
	for _, reader := range read.readers {
		switch r := reader.recovery; {
		case !reader.isCurrent():
		case err != nil && read.isPreview:
			// The seal reports any damage.
		case err != nil:
			r.fail(err)
		default:
			confirmsPreview := read.isEndOnly && r.getPreviewedEndKey(read.stream) == contents.EndKey
			r.needsManifest = r.needsManifest || !confirmsPreview
			r.floor = r.floor.Merge(contents.GetFloor(r.header.Shard))
			r.endKeys[read.stream] = contents.EndKey
			if !read.isEndOnly {
				r.layouts[read.stream] = contents.Layout
			}
			reader.onRead(contents)
			r.Advance()
		}
	}
}

// CountStreamReads returns the number of passes over streams that some recovery awaits.
func (m *Manager) CountStreamReads() (count int) {
	for _, read := range m.streamReads {
		if read.request == nil || !read.request.IsCancelled.Load() {
			count++
		}
	}
	return count
}
