package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// maxPrefetchedEntryBytes of a new entry are loaded while its digest is computed.
const maxPrefetchedEntryBytes = 2 << 10

// Shard is one ownership of a shard, from Open to Close.
//
// Invariant: the memtables hold every applied entry after the manifest's position, without gaps.
// They may also hold entries before it, when an earlier owner has checkpointed beyond base. That
// is harmless: a key's newest version in the memtables is its newest overall.
type Shard struct {
	// A write uses only the fields through reads, which are first so that they share cache lines.
	engine *Engine
	// failure is set once the shard is closed or fenced. It then holds no memory and starts no task.
	failure *record.Error
	// isStopped tells tasks that failure is set.
	isStopped atomic.Bool
	applied   record.Position
	// active takes the next entry. It is nil until then.
	active        *memtable.Memtable
	memtableBytes int64
	// timeUs is the last commit time.
	timeUs int64
	// mayRefuseWrites spares CheckWritable a look at failures.
	mayRefuseWrites bool
	evaluator       evaluation.Evaluator
	reads           reads.Shard
	changelog       *changelog.Shard

	base       record.Checkpoint
	id         record.ShardID
	epoch      record.Epoch
	durable    record.Position
	openTimeUs int64
	// openNumber orders Engine.shards.
	openNumber uint64
	// source is that of the last applied entry with one.
	source record.SourcePosition
	// frozen is in log order, and indexed.
	frozen []*memtable.Memtable

	// manifest is nil until it is loaded.
	manifest *manifest.Manifest
	totals   manifest.Totals
	// reported is the last checkpoint that the caller knows.
	reported     record.Position
	onCheckpoint func(record.Checkpoint)

	loads       loadState
	commits     commitState
	tableList   tableListState
	checkpoints checkpointState
	compactions compactionState
	collection  collectionState
	garbage     garbage.Owner
	markers     markerState
	erasures    erasureState
	failures    failureState
	hints       hintState
	expiryLog   ExpiryLog
	expirySweep expirySweepState
}

// Open makes this node the owner of a shard. base is a checkpoint that is in the bucket, and the
// caller must Apply every entry after it. Writes are accepted at once; the manifest loads in the
// background. onCheckpoint reports each higher checkpoint that is in the bucket and within the
// applied entries. It runs in Tick or in a task's completion, never in a method of Shard.
func (e *Engine) Open(
	shard record.ShardID, epoch record.Epoch, base record.Checkpoint, onCheckpoint func(record.Checkpoint),
) *Shard {
	e.openCount++
	s := &Shard{
		engine: e, id: shard, applied: base.Position, durable: base.Position,
		base: base, timeUs: base.TimeUs, reported: base.Position,
		epoch: epoch, onCheckpoint: onCheckpoint, openTimeUs: e.getTimeUs(), openNumber: e.openCount,
	}
	s.checkpoints.slotOffset = e.executor.Jitter(2 * e.config.CheckpointAge)
	s.compactions.waiter.shard, s.compactions.history.waiter.shard = s, s
	s.garbage.GetState, s.garbage.NewGuard = s.getGarbageState, s.newDeletionGuard
	s.reads = e.reads.NewShard(shard, store{s})
	s.changelog = e.changelog.NewShard(shard, store{s}, &s.reads)
	s.evaluator = evaluation.NewEvaluator(evaluation.Config{
		Store: store{s}, Reads: &s.reads, Base: base, Requests: &e.requests, Scope: dedupe.Scope(e.openCount),
		Progress: &e.lookups,
	})
	e.shards, e.shardsByID[shard] = append(e.shards, s), s
	e.detectPause()
	s.loads.ownershipCheckedAt = e.executor.Now()
	if base.Position.IsZero() {
		// The memtables will hold the whole log, so reads need no stored manifest.
		s.manifest = &manifest.Manifest{Shard: s.id}
	}
	if epoch > 1 || !base.Position.IsZero() {
		s.collection.hasPredecessor, s.loads.isNeeded = true, true
		s.expectLateTables(e.executor.Now())
		s.compactions.mergeAt = e.executor.Now() + e.config.CheckpointAge/takeoverDelayDivisor
		s.requireCollection(e.executor.Now())
		s.maybeLoadManifest()
	}
	return s
}

// SetEpoch continues the ownership in a higher epoch.
func (s *Shard) SetEpoch(epoch record.Epoch) {
	s.epoch = max(s.epoch, epoch)
}

// Close ends the ownership and frees its memory. Pending callbacks run later, with CodeNotOwner.
func (s *Shard) Close() {
	s.stop(record.Errorf(record.CodeNotOwner, "this node no longer owns shard %d", s.id))
}

func (s *Shard) stop(failure *record.Error) {
	if s.failure != nil {
		return
	}
	s.failure = failure
	s.isStopped.Store(true)
	s.engine.removeShard(s)
	s.engine.closed = append(s.engine.closed, s)
	s.reads.Close()
	s.engine.noteChangedShard(s.id)
	s.addMemtableBytes(-s.memtableBytes)
	s.active, s.frozen = nil, nil
	s.setManifest(&manifest.Manifest{Shard: s.id})
	s.changelog.Close()
	s.maybeCommit()
}

func (s *Shard) addMemtableBytes(sizeBytes int64) {
	s.memtableBytes += sizeBytes
	s.engine.memtableBytes += sizeBytes
}

// AppendWrite adds write as the next entry of the log, at position, and returns that entry. It costs
// less than Apply of a new entry.
func (s *Shard) AppendWrite(position record.Position, write *record.Write) record.Entry {
	buffer := s.allocateEntry(record.EntryHeaderBytes + len(write.Encoded) + record.EntryTimeBytes)
	prefetch.LoadBytes(buffer[:cap(buffer)], maxPrefetchedEntryBytes)
	request := dedupe.DescribeWrite(position, write)
	s.timeUs = max(s.timeUs, s.engine.getTimeUs())
	entry := record.NewWriteEntry(buffer, position, s.timeUs, write.Encoded)
	s.addWrite(entry, position, &request, write)
	if evaluation.HasCondition(write) {
		// Its evaluation has just loaded all that indexing reads.
		s.indexActive()
	}
	return entry
}

// allocateEntry returns an empty slice with space for the next entry, or nil.
func (s *Shard) allocateEntry(sizeBytes int) (buffer []byte) {
	if s.active != nil {
		sizeBefore := s.active.SizeBytes()
		buffer = s.active.Allocate(sizeBytes)
		s.addMemtableBytes(s.active.SizeBytes() - sizeBefore)
	}
	return buffer
}

// Apply adds the next entry of the log. The shard keeps a reference to it.
func (s *Shard) Apply(entry record.Entry) {
	s.applyEntry(entry)
	if entry.Kind() == record.EntryWrite {
		s.noteInheritedWrite(entry.TimeUs())
	}
}

func (s *Shard) applyEntry(entry record.Entry) {
	s.timeUs = max(s.timeUs, entry.TimeUs())
	s.maybeNoteSource(entry)
	switch position := entry.Position(); entry.Kind() {
	case record.EntryWrite:
		write := entry.Write()
		request := dedupe.DescribeWrite(position, &write)
		s.addWrite(entry, position, &request, &write)
	case record.EntryRejection, record.EntryCheck:
		request := dedupe.DescribeRejection(entry)
		s.addEntry(entry, position, &request, 0)
	default:
		s.addEntry(entry, position, nil, 0)
	}
}

func (s *Shard) addWrite(entry record.Entry, position record.Position, request *dedupe.Request, write *record.Write) {
	s.reads.NoteWrite(write)
	s.addEntry(entry, position, request, write.OperationCount)
	s.maybeNoteDeletion(write)
}

func (s *Shard) noteInheritedWrite(commitTimeUs int64) {
	s.changelog.NoteInheritedWrite(commitTimeUs)
	s.limitCheckpointAge(commitTimeUs)
}

// maybeNoteDeletion takes the write at s.applied.
func (s *Shard) maybeNoteDeletion(write *record.Write) {
	if write.DeleteAccount && s.failure == nil {
		s.changelog.AddDeletion(string(write.Account), s.applied.Index)
		s.requireErasure(write)
	}
}

func (s *Shard) addEntry(entry record.Entry, position record.Position, request *dedupe.Request, rowCount int) {
	if s.failure != nil {
		return
	}
	s.applied = position
	s.engine.pressure.appliedBytes += int64(len(entry))
	if request != nil {
		s.evaluator.AddRequest(request)
	}
	if s.active == nil {
		if s.applied.Index <= s.getCoveredIndex() {
			return
		}
		s.active = new(memtable.Memtable)
		s.noteDirty()
	}
	sizeBefore := s.active.SizeBytes()
	s.active.Add(entry, request, rowCount)
	s.addMemtableBytes(s.active.SizeBytes() - sizeBefore)
	if s.active.IsFull() || s.active.SizeBytes() >= int64(s.engine.config.TableBytes) {
		s.freezeActive()
	}
}

// indexActive makes all applied entries visible to reads.
func (s *Shard) indexActive() {
	if s.active != nil && !s.active.IsIndexed() {
		sizeBefore := s.active.SizeBytes()
		s.active.Index()
		s.addMemtableBytes(s.active.SizeBytes() - sizeBefore)
	}
}

func (s *Shard) freezeActive() {
	s.indexActive()
	if s.active != nil {
		s.frozen, s.active = append(s.frozen, s.active), nil
	}
}

// getCoveredIndex returns the last log index that the tables are known to hold.
func (s *Shard) getCoveredIndex() uint64 {
	if s.manifest == nil {
		return s.base.Position.Index
	}
	return s.manifest.Checkpoint.Position.Index
}

// retireMemtables drops the memtables that next covers entirely.
func (s *Shard) retireMemtables(next *manifest.Manifest) {
	coveredIndex := next.Checkpoint.Position.Index
	if s.active != nil && s.active.FirstIndex() <= coveredIndex {
		s.freezeActive()
	}
	count := 0
	for count < len(s.frozen) && s.frozen[count].GetCheckpoint().Position.Index <= coveredIndex {
		count++
	}
	s.reads.RebaseSnapshots(next)
	s.evaluator.RebaseLookups(s.frozen[:count], coveredIndex)
	for _, retired := range s.frozen[:count] {
		s.addMemtableBytes(-retired.SizeBytes())
		s.reads.RetireMemtable(retired)
		s.changelog.KeepTail(retired)
	}
	// Detached reads share the array.
	s.frozen = slices.Clone(s.frozen[count:])
}

// SetDurable reports that the entries through position are committed and flushed, which permits
// checkpointing them.
func (s *Shard) SetDurable(position record.Position) {
	s.durable = record.MaxPosition(s.durable, position)
	if s.checkpoints.isScheduled && s.failure == nil {
		s.maybeStartCheckpoint(s.engine.executor.Now())
	}
}

// schedule starts whatever background work is due, and reports a new checkpoint.
func (s *Shard) schedule(now time.Duration) {
	if s.failure != nil {
		return
	}
	s.maybeCheckManifest(now)
	if s.manifest == nil {
		return
	}
	s.changelog.Tick(now)
	s.maybeCheckRepairs(now)
	if s.getCorruption() == nil {
		s.maybeCommit()
		s.maybeCompleteSource()
		s.maybeScheduleCheckpoint(now)
		s.maybeStartCheckpoint(now)
		s.maybeCompact(now)
		s.maybeStoreFirstMarker(now)
		s.maybeExpireHistory()
		s.maybeSweepExpired(now)
		s.maybeCheckTableList(now)
	}
	s.maybeCollectOrphans(now)
	s.advanceErasedIndex()
	checkpoint := s.manifest.Checkpoint
	if checkpoint.Position.IsAfter(s.reported) && checkpoint.Position.Index <= s.applied.Index {
		s.reported = checkpoint.Position
		s.onCheckpoint(checkpoint)
	}
}

// isQuiet reports whether all entries are in tables and no more are expected soon.
func (s *Shard) isQuiet(now time.Duration) bool {
	return s.memtableBytes == 0 &&
		(s.engine.isIdle(now) || now-s.checkpoints.dirtyAt >= 2*s.engine.config.CheckpointAge)
}
