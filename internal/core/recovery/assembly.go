package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	// FetchTimeout is long, because each repeated fetch adds a large reply to a link that is late.
	FetchTimeout = 2 * time.Second
	// SourceTimeout is how long after its last fetch a recovery waits for a source that it suspects.
	SourceTimeout = 2 * FetchTimeout
)

// assembly holds the entries that a recovery has loaded.
type assembly struct {
	chain  shardlog.Chain
	memory *claim
	// isInherited says that the assembly began in an earlier epoch, so its streams may have grown since.
	isInherited bool
	// hasEarlierLayout says the same of a listing from before a wait for memory, or a later durable point.
	hasEarlierLayout bool
	// hasEarlyListing says that a stream was opened from an early listing, which a lost segment cuts short.
	hasEarlyListing bool

	// source is the peer that was last asked, at fetchedAt, or nil once it has replied.
	source    *peer.Link
	fetchedAt time.Duration

	// streams lists the requested streams, of which pendingStreamCount are not read yet.
	streams            []clustermap.Incarnation
	pendingStreamCount int
	// fragments are the entries found in streams. damage names a segment that may have held more.
	fragments []record.Fragment
	damage    *record.Error
	// omittedIndex is the highest ShardLog.OmittedIndex.
	omittedIndex uint64
	// compactedAt, unless zero, is the entry that the chain lacked at the last compaction. Later reads end there.
	compactedAt record.Position
	// writer is set in phaseCheckpointing.
	writer *storage.PrefixWriter
}

func (r *Recovery) beginAssembly() bool {
	if r.assembly != nil {
		r.assembly.chain, r.assembly.compactedAt = shardlog.NewChain(r.end), record.Position{}
		return true
	}
	r.manager.refreshMemoryLimit()
	memory := r.manager.memory.reserve(r.neededBytes)
	if memory != nil {
		r.assembly = &assembly{chain: shardlog.NewChain(r.getAssemblyEnd()), memory: memory}
	}
	return memory != nil
}

// dropAssembly frees the loaded entries, and returns how much memory they had asked for.
func (r *Recovery) dropAssembly() (requestedBytes int64) {
	if r.assembly != nil {
		if r.assembly.writer != nil {
			r.assembly.writer.Close()
		}
		requestedBytes, r.assembly = r.assembly.memory.release(), nil
	}
	return requestedBytes
}

// requeue waits for the memory that the assembly has asked for, and for remainingBytes more.
func (r *Recovery) requeue(remainingBytes int64) {
	r.phase, r.neededBytes = phaseQueued, r.dropAssembly()+remainingBytes
}

// assembleChain extends the chain back to the checkpoint: from this process's memory, then from that
// of the others, then from the bucket. It settles for a lower end only after a rollback of the map.
func (r *Recovery) assembleChain() bool {
	a := r.assembly
	for a.chain.Missing().Index > r.checkpoint.Position.Index {
		if r.extendChain() {
			continue
		}
		switch {
		case a.memory.isExceeded():
			// The reads go on, because they measure the log.
			if a.pendingStreamCount == 0 {
				r.requeue(0)
			}
		case r.shouldSplit():
			r.maybeSplit()
		case !r.hasFilledAssembly() && r.maybeReadStreamsEarly():
		case r.maybeFetch():
		case r.maybeReadPartStream():
		case r.hasLostSource() && !r.hasDroppedSource:
			r.hasDroppedSource = true
			r.restartWithSealedStreams()
		case !r.expectsAnswer() && r.areStreamsRead() && r.isManifestCurrent():
			r.handleMissingEntry()
		}
		return false
	}
	return r.checkEnd()
}

func (r *Recovery) extendChain() bool {
	chain := &r.assembly.chain
	return chain.MaybePrepend(r.local.FindFragment(chain.Missing(), r.checkpoint.Position.Index, math.MaxInt64)) ||
		chain.MaybePrependAny(r.assembly.fragments) ||
		slices.ContainsFunc(r.answers, func(source answer) bool {
			return slices.ContainsFunc(source.fragments, chain.MaybePrepend)
		})
}

// handleMissingEntry starts again if the streams may have grown since they were read, and otherwise fails.
func (r *Recovery) handleMissingEntry() {
	a := r.assembly
	if a.hasEarlyListing {
		r.discardPreviews()
		return
	}
	if a.isInherited || a.hasEarlierLayout {
		r.restart()
		return
	}
	r.fail(cmp.Or(a.damage, r.describeAbsence(a.chain.Missing())))
}

// describeAbsence returns the error for an entry that intact streams lack. If the entry is durable, the owner
// of its epoch has flushed it, so the bucket has lost the end of that owner's stream.
func (r *Recovery) describeAbsence(missing record.Position) *record.Error {
	for _, config := range r.getShard().Configs {
		key, isRead := r.endKeys[config.Owner()]
		if isRead && config.Epoch == missing.Epoch && missing.Index <= r.durable.Index {
			return record.NewCorruptionError(key, fmt.Errorf("the stream ends here without the flushed entry %v "+
				"of shard %d; restore the segments from this key on, in place of any seal", missing, r.header.Shard))
		}
	}
	return record.Errorf(record.CodeUnavailable,
		"log entry %v of shard %d is in no reachable replica and no stream", missing, r.header.Shard)
}

// mayHold reports whether source may be able to supply the entry that the chain lacks.
func (a *assembly) mayHold(source answer) bool {
	missing := a.chain.Missing()
	spans := func(base, end record.Position) bool {
		return base.Index < missing.Index && missing.Index <= end.Index && missing.Epoch <= end.Epoch
	}
	return source.link != nil && source.lacking != missing && (spans(source.Base, source.End) ||
		slices.ContainsFunc(source.WitnessFragments, func(fragment protocol.WitnessFragment) bool {
			return spans(fragment.Base, fragment.End)
		}))
}

func isReachable(link *peer.Link) bool { return link.IsConnected() && !link.IsSuspected() }

func (r *Recovery) isLost(source *peer.Link) bool {
	return !isReachable(source) && r.manager.current.GetState(source.Incarnation) != clustermap.Up
}

// hasLostSource reports whether a process that may hold the missing entry has failed since its answer.
// Unless it is durable, the entry may be uncommitted and exist nowhere else, which only new answers can show.
func (r *Recovery) hasLostSource() bool {
	isDurable := r.assembly.chain.Missing().Index <= r.durable.Index
	return !isDurable && slices.ContainsFunc(r.answers, func(source answer) bool {
		return r.assembly.mayHold(source) && r.isLost(source.link)
	})
}

// maybeReadStreamsEarly requests the owners' streams once it is certain that no memory has the log's start, and
// reports whether the rest of the chain is to come from them. Recoveries that first waited for their fetches would
// ask one after another, and each pass downloads most of a stream. See journal/decisions/saturated-failovers.md.
func (r *Recovery) maybeReadStreamsEarly() bool {
	baseIndex := r.checkpoint.Position.Index
	spansStart := func(base, end record.Position) bool { return base.Index <= baseIndex && baseIndex < end.Index }
	holdsStart := func(source answer) bool {
		return spansStart(source.Base, source.End) || slices.ContainsFunc(source.WitnessFragments,
			func(held protocol.WitnessFragment) bool { return spansStart(held.Base, held.End) })
	}
	if r.durable.Index <= baseIndex || slices.ContainsFunc(r.answers, holdsStart) || r.lacksReplicaAnswer() {
		return false
	}
	for _, config := range r.trimUnstarted(r.getShard().Configs) {
		r.requestEntries(config.Owner())
	}
	return r.assembly.pendingStreamCount > 0 && r.assembly.chain.Missing().Index <= r.durable.Index
}

// maybeFetch reports whether a peer is being asked for the missing entries.
func (r *Recovery) maybeFetch() bool {
	a, now := r.assembly, r.getNow()
	if a.source != nil && now-a.fetchedAt < FetchTimeout && !r.isLost(a.source) {
		return true
	}
	for _, source := range r.answers {
		if !a.mayHold(source) || !isReachable(source.link) {
			continue
		}
		request := protocol.Fetch{Header: r.header, Last: a.chain.Missing(), AfterIndex: r.checkpoint.Position.Index}
		if ownEnd := r.getOwnAnswer().End; request.Last.Index > ownEnd.Index {
			request.AfterIndex = max(request.AfterIndex, ownEnd.Index)
		}
		if !r.manager.admitFetch(r, source.link, int64(request.Last.Index-request.AfterIndex)) {
			return true
		}
		source.link.Send(wire.FrameFetch, request.AppendTo)
		a.source, a.fetchedAt = source.link, now
		return true
	}
	// A source that is only busy is still far quicker than the streams.
	return a.fetchedAt != 0 && now-a.fetchedAt < SourceTimeout &&
		slices.ContainsFunc(r.answers, func(source answer) bool { return a.mayHold(source) && !r.isLost(source.link) })
}

func (r *Recovery) getOwnAnswer() *answer { return r.findAnswer(r.manager.config.Self) }

// HandleFetchReply processes a FrameFetchReply of the recovery's epoch.
func (r *Recovery) HandleFetchReply(from *peer.Link, reply *protocol.Fetch) {
	a, source, fragment := r.assembly, r.findAnswer(from.Incarnation), reply.Fragment
	if r.phase != phaseAssembling || source == nil || reply.Last != a.chain.Missing() {
		return
	}
	a.source = nil
	r.endFetch()
	if len(fragment.Entries) == 0 || fragment.End() != reply.Last {
		source.lacking = reply.Last
		r.Advance()
		return
	}
	sizeBytes := shardlog.CountEntryBytes(fragment.Entries)
	r.manager.recordFetchReply(from, len(fragment.Entries), sizeBytes)
	// Entries beyond the durable point are within the buffer limit, and never make a failover wait.
	if fragment.Previous.Index < r.durable.Index && !a.memory.take(sizeBytes) {
		remainingCount := fragment.Previous.Index - min(reply.AfterIndex, fragment.Previous.Index)
		r.requeue(sizeBytes / int64(len(fragment.Entries)) * int64(remainingCount))
		return
	}
	shardlog.DetachEntries(fragment.Entries)
	a.chain.MaybePrepend(fragment)
	r.Advance()
}

// expectsAnswer reports whether a reachable replica has yet to answer. Its memory is a far quicker
// source than the streams.
func (r *Recovery) expectsAnswer() bool {
	return r.getNow()-r.StartedAt <= peer.SilenceTimeout && r.lacksReplicaAnswer()
}

func (r *Recovery) lacksReplicaAnswer() bool {
	return slices.ContainsFunc(r.listQueriedConfigs(), func(config clustermap.Config) bool {
		return slices.ContainsFunc(config.Replicas[:], r.isAnswerDue)
	})
}

// isAnswerDue reports whether process seems to run, and has yet to answer.
func (r *Recovery) isAnswerDue(process clustermap.Incarnation) bool {
	return r.manager.current.GetState(process) == clustermap.Up && r.findAnswer(process) == nil &&
		!r.manager.config.Peers.Get(process).IsSuspected()
}

// areStreamsRead reports whether all streams that may hold entries have been read, and requests
// those that have not.
func (r *Recovery) areStreamsRead() bool {
	earlier := r.trimUnstarted(r.getShard().Configs)
	for _, config := range earlier {
		r.requestEntries(config.Owner())
	}
	if !slices.ContainsFunc(earlier, r.hasOwnerFlushed) {
		for _, config := range r.listQueriedConfigs() {
			r.requestFollowerEntries(&config)
		}
	}
	for _, source := range r.answers {
		// A witness that was also a learner has flushed a log, although it is no replica.
		if source.link == nil && source.process != r.manager.config.Self && !source.End.IsZero() {
			r.requestEntries(source.process)
		}
	}
	// The owners' streams hold all that is durable, unless a segment is damaged. More often a checkpoint
	// has replaced the entries, so the manifest does not wait for the followers' streams.
	if r.assembly.pendingStreamCount == 0 {
		r.isManifestCurrent()
		for _, config := range earlier {
			r.requestFollowerEntries(&config)
		}
		// The end can be that of a learner, which is a replica only of an unstarted epoch.
		for _, stream := range r.deadStreams {
			r.requestEntries(stream.process)
		}
	}
	return r.assembly.pendingStreamCount == 0
}

// hasOwnerFlushed reports whether the missing entry is durable or ends the stream of config's owner.
// A follower's stream then adds nothing.
func (r *Recovery) hasOwnerFlushed(config clustermap.Config) bool {
	missing, stream := r.assembly.chain.Missing(), r.findDeadStream(config.Owner())
	return missing.Index <= r.durable.Index || stream != nil && stream.end == missing
}

func (r *Recovery) requestFollowerEntries(config *clustermap.Config) {
	for _, follower := range config.Followers() {
		r.requestEntries(follower)
	}
}

// requestEntries asks, once, for the shard's entries in the stream of process.
func (r *Recovery) requestEntries(process clustermap.Incarnation) {
	a, dead := r.assembly, r.findDeadStream(process)
	isRedundant := dead != nil && dead.status >= quorum.Sealed && !dead.end.IsAfter(r.checkpoint.Position)
	if process == 0 || isRedundant || slices.Contains(a.streams, process) {
		return
	}
	a.streams, a.pendingStreamCount = append(a.streams, process), a.pendingStreamCount+1
	reader := streamReader{
		recovery: r, memory: a.memory, heldIndex: r.checkpoint.Position.Index, onRead: r.addEntries,
		limit: r.newReadLimit(),
		// The read outlasts phaseAssembling, because a later epoch may inherit pendingStreamCount.
		isCurrent: func() bool { return r.assembly == a },
	}
	if own := r.getOwnAnswer(); own.Base.Index <= reader.heldIndex {
		reader.heldIndex = max(reader.heldIndex, own.Durable.Index)
	}
	r.manager.requestStream(process, reader)
}

func (r *Recovery) addEntries(contents logstream.Contents) {
	a := r.assembly
	a.pendingStreamCount--
	if log := contents.Logs[r.header.Shard]; log != nil {
		a.fragments, a.omittedIndex = append(a.fragments, log.Fragments...), max(a.omittedIndex, log.OmittedIndex)
		r.durable = record.MaxPosition(r.durable, log.Durable)
		if log.Damage != nil {
			r.manager.config.Logger.Error("a log segment is missing or damaged",
				"shard", r.header.Shard, "error", log.Damage)
			a.damage = log.Damage
		}
	}
}
