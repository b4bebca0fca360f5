package sim

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// checker rebuilds every shard's history from frames and bucket requests. The entries of a shard
// form a tree: each epoch is a branch that starts at its base.
type checker struct {
	*Cluster
	current       *clustermap.Map
	committedMaps []timedMap
	// requestedRevisions has the revisions of the settings that an operator has asked to change.
	requestedRevisions map[uint64]bool
	// entryBytes is the size of all entries ever seen.
	entryBytes int64
	mapCommits mapCommits
	shards     []*shardHistory
	streams    map[clustermap.Incarnation]*streamHistory
	writes     map[record.RequestID]*writeHistory
	// acceptedAt has the arrival of the last write of each acceptance.
	acceptedAt map[acceptance]time.Duration

	// orphanedAt has the time of the last PUT of each key for which isOrphan held.
	orphanedAt map[string]time.Duration
	// storedByAbsentAt has the time of the last PUT of each key whose sender was not up.
	storedByAbsentAt map[string]time.Duration

	clocks clockRange

	frameScratch Frame
}

type shardHistory struct {
	// mayLackExpiryMarks says that a checkpoint may have preceded cluster version 6.
	mayLackExpiryMarks bool
	id                 record.ShardID
	entries            map[record.Position]*logEntry
	// epochs is sorted by number. A cold start skips numbers.
	epochs []*epochHistory
	// committed is the highest position that a reply has relied on.
	committed    record.Position
	lastCommitAt time.Duration
	startedEpoch record.Epoch
	lossReports  []clustermap.LossReport
	manifest     *manifest.Manifest
	// announcedDurable is the highest durable point that an owner has sent to a follower.
	announcedDurable record.Position
	// checkpointed is the highest checkpoint that was ever stored.
	checkpointed record.Position
	// manifestsByETag has every version that a node has stored.
	manifestsByETag  map[string]*manifest.Manifest
	accountDeletions []*logEntry
	highestIndex     uint64
	// logEnds has the last position that each process has shown to be in its log.
	logEnds map[*Process]record.Position
}

type epochHistory struct {
	number record.Epoch
	config clustermap.Config
	// configuredIn is the first map that has config.
	configuredIn *clustermap.Map
	// hedgeBaseIndex is the highest base that the owner has sent to a witness.
	hedgeBaseIndex uint64
	// base precedes the epoch's first entry. It is known once isStarted is set.
	base                 record.Position
	isStarted, hasAppend bool
	// acceptedIndexes and hedgedIndexes have what each follower and witness has acknowledged to the owner.
	acceptedIndexes [2]uint64
	hedgedIndexes   [3]uint64
	// quorumIndex is what the commit rule lets the owner commit, and committedIndex what replies rely on.
	quorumIndex, committedIndex uint64
	// storedIndex is the epoch's last entry in a checkpoint or the gap-free prefix of a stream.
	// flushedIndex counts only the streams of the epoch's replicas, which a recovery must read.
	storedIndex, flushedIndex uint64
	// storedIndexByRecovery has storedIndex by the epoch whose recovering owner has stored it, or 0 for other writers.
	storedIndexByRecovery map[record.Epoch]uint64
	answered              []*Process
}

type logEntry struct {
	record.Entry
	previous record.Position
	write    *writeHistory
	seenAt   time.Duration
	// witnesses and holders are the witnesses and replicas that the owner knew to hold the entry when
	// it was first relied on.
	witnesses   []*Process
	holders     []*Process
	committedAt time.Duration
	// isLossPermitted is set once the entry's loss is known to be permitted.
	isLossPermitted bool
	// rows is the content of the write's account after the entry, once isEvaluated is set.
	rows        []record.Row
	isEvaluated bool
}

func newChecker(c *Cluster) checker {
	k := checker{
		Cluster: c, current: &clustermap.Map{Shards: make([]clustermap.Shard, c.Settings.ShardCount)},
		streams: map[clustermap.Incarnation]*streamHistory{}, writes: map[record.RequestID]*writeHistory{},
		acceptedAt:       map[acceptance]time.Duration{},
		clocks:           clockRange{tolerance: defaultClockTolerance},
		orphanedAt:       map[string]time.Duration{},
		storedByAbsentAt: map[string]time.Duration{}, requestedRevisions: map[uint64]bool{},
	}
	for id := range record.ShardID(c.Settings.ShardCount) {
		k.shards = append(k.shards, &shardHistory{
			mayLackExpiryMarks: c.Settings.ClusterVersion < clusterversion.V6,
			id:                 id, entries: map[record.Position]*logEntry{},
			manifest: &manifest.Manifest{}, logEnds: map[*Process]record.Position{},
			epochs:          []*epochHistory{{isStarted: true}, {number: 1, isStarted: true}},
			manifestsByETag: map[string]*manifest.Manifest{},
		})
	}
	return k
}

func (s *shardHistory) getEpoch(epoch record.Epoch) *epochHistory {
	index := s.countEpochsBefore(epoch)
	if index == len(s.epochs) || s.epochs[index].number != epoch {
		// The copy keeps a running iteration valid.
		s.epochs = slices.Insert(slices.Clip(s.epochs), index, &epochHistory{number: epoch})
	}
	return s.epochs[index]
}

func (s *shardHistory) countEpochsBefore(epoch record.Epoch) int {
	return sort.Search(len(s.epochs), func(index int) bool { return s.epochs[index].number >= epoch })
}

// listStartedEpochs returns those from first on.
func (s *shardHistory) listStartedEpochs(first record.Epoch) (numbers []record.Epoch) {
	for _, epoch := range s.epochs[s.countEpochsBefore(first):] {
		if epoch.isStarted {
			numbers = append(numbers, epoch.number)
		}
	}
	return numbers
}

// findAncestor returns the last position of the log that ends at end whose epoch is at most epoch.
// It fails if an owner has not yet revealed the start of an epoch on the way.
func (s *shardHistory) findAncestor(end record.Position, epoch record.Epoch) (_ record.Position, isKnown bool) {
	for ; end.Epoch > epoch; end = s.getEpoch(end.Epoch).base {
		if !s.getEpoch(end.Epoch).isStarted {
			return record.Position{}, false
		}
	}
	return end, true
}

// contains reports whether the log that ends at end is known to contain position.
func (s *shardHistory) contains(end, position record.Position) bool {
	ancestor, isKnown := s.findAncestor(end, position.Epoch)
	return isKnown && ancestor.Epoch == position.Epoch && ancestor.Index >= position.Index
}

func (s *shardHistory) isStored(position record.Position) bool {
	return position.Index <= s.getEpoch(position.Epoch).storedIndex
}

// isStoredApartFrom is isStored without what the owner of epoch has stored during its recovery.
func (s *shardHistory) isStoredApartFrom(position record.Position, epoch record.Epoch) bool {
	for recovery, index := range s.getEpoch(position.Epoch).storedIndexByRecovery {
		if recovery != epoch && position.Index <= index {
			return true
		}
	}
	return false
}

func (e *epochHistory) raiseStoredIndex(index uint64, recovery record.Epoch) {
	if e.storedIndexByRecovery == nil {
		e.storedIndexByRecovery = map[record.Epoch]uint64{}
	}
	e.storedIndex, e.storedIndexByRecovery[recovery] = max(e.storedIndex, index),
		max(e.storedIndexByRecovery[recovery], index)
}

func (k *checker) observeSent(frame *Frame) {
	k.checkFrameVersion(frame)
	if frame.Type < wire.FrameAppend {
		return
	}
	s := k.shards[frame.Shard]
	switch frame.Type {
	case wire.FrameAppend:
		s.getEpoch(frame.Epoch).hasAppend = true
		k.observeFragment(s, frame.Fragment)
	case wire.FrameHedge, wire.FrameFetchReply, wire.FrameGapFillReply:
		k.observeFragment(s, frame.Fragment)
	}
	k.coverFrame(s, frame)
	if !frame.From.usesCopiedBucket() {
		k.checkSentFrame(frame)
	}
}

// applyCommitRule restates the rule of package quorum, so that a change there cannot hide itself.
func (e *epochHistory) applyCommitRule() {
	index := slices.Max(e.acceptedIndexes[:])
	witnessCount := len(e.config.Witnesses)
	if unused := slices.Index(e.config.Witnesses[:], 0); unused >= 0 {
		witnessCount = unused
	}
	if witnessCount > 0 && !slices.Contains(e.config.Replicas[:], 0) {
		hedged := e.hedgedIndexes
		slices.Sort(hedged[:witnessCount])
		onMajority := hedged[(witnessCount-1)/2]
		index = max(slices.Min(e.acceptedIndexes[:]), min(index, onMajority))
	}
	e.quorumIndex = max(e.quorumIndex, index)
}

func (k *checker) observeReceived(frame *Frame) {
	k.recordReceivedFrame(frame)
	switch {
	case frame.Type == wire.FrameAppendReply && frame.IsAccepted:
		epoch := k.shards[frame.Shard].getEpoch(frame.Epoch)
		if slot := slices.Index(epoch.config.Replicas[1:], frame.From.Incarnation); slot >= 0 {
			epoch.acceptedIndexes[slot] = max(epoch.acceptedIndexes[slot], frame.End.Index)
			epoch.applyCommitRule()
		}
	case frame.Type == wire.FrameHedgeReply && frame.IsAccepted:
		epoch := k.shards[frame.Shard].getEpoch(frame.Epoch)
		if slot := slices.Index(epoch.config.Witnesses[:], frame.From.Incarnation); slot >= 0 {
			epoch.hedgedIndexes[slot] = max(epoch.hedgedIndexes[slot], frame.End.Index)
			epoch.applyCommitRule()
		}
	case frame.Type == wire.FrameLogAnswer:
		epoch := k.shards[frame.Shard].getEpoch(frame.Epoch)
		epoch.answered = append(epoch.answered, frame.From)
	}
}

// observeFragment adds entries to the tree, and checks that no position ever names two entries.
func (k *checker) observeFragment(s *shardHistory, fragment record.Fragment) {
	previous := fragment.Previous
	for _, entry := range fragment.Entries {
		position := entry.Position()
		if known := s.entries[position]; known == nil {
			k.addEntry(s, &logEntry{Entry: bytes.Clone(entry), previous: previous, seenAt: k.now})
		} else if known.previous != previous || !bytes.Equal(known.Entry, entry) {
			k.failf("P2", "shard %d has two different entries at %v", s.id, tracePosition(position))
		}
		previous = position
	}
}

func (k *checker) addEntry(s *shardHistory, entry *logEntry) {
	position := entry.Position()
	s.entries[position], s.highestIndex = entry, max(s.highestIndex, position.Index)
	k.entryBytes += int64(len(entry.Entry))
	if entry.HasSource() {
		k.attributeSourceEntry(s, entry)
		return
	}
	if entry.Kind() != record.EntryStart && k.current.IsStandby() {
		k.failf("standby", "entry %v of shard %d does not come from the source", tracePosition(position), s.id)
	}
	if entry.Kind() == record.EntryStop || entry.Kind() == record.EntryMinTime {
		return
	}
	if entry.Kind() != record.EntryStart {
		k.attributeEntry(entry)
		if entry.Kind() == record.EntryWrite && entry.Write().DeleteAccount {
			s.accountDeletions = append(s.accountDeletions, entry)
		}
		return
	}
	epoch := s.getEpoch(position.Epoch)
	if epoch.isStarted {
		k.failf("P2", "epoch %d of shard %d starts a second time, at %v", position.Epoch, s.id, tracePosition(position))
	}
	epoch.base, epoch.isStarted, s.startedEpoch = entry.previous, true, max(s.startedEpoch, position.Epoch)
	k.coverStart(s, epoch)
	k.checkStart(s, epoch)
	for _, earlier := range s.listStartedEpochs(1) {
		k.checkRetained(s, earlier, position.Epoch)
	}
	k.checkCheckpointRetained(s)
}

// findCommit returns the entry whose commit has committed position: position itself, or the start
// of a later epoch that inherits it. It looks in the epochs of owner, or in all for nil.
func (s *shardHistory) findCommit(position record.Position, owner *Process) (_ record.Position, isCommitted bool) {
	for _, epoch := range slices.Backward(s.epochs) {
		if !epoch.isStarted || owner != nil && epoch.config.Owner() != owner.Incarnation {
			continue
		}
		candidate := position
		if epoch.config.Epoch > max(position.Epoch, 1) {
			candidate = record.Position{Epoch: epoch.config.Epoch, Index: epoch.base.Index + 1}
		}
		if epoch.config.Epoch >= position.Epoch &&
			candidate.Index <= epoch.quorumIndex && s.contains(candidate, position) {
			return candidate, true
		}
	}
	return record.Position{}, false
}

// commit records that a reply relies on position and all before it in its epoch.
func (k *checker) commit(s *shardHistory, position record.Position) {
	epoch := s.getEpoch(position.Epoch)
	if position.Index <= epoch.committedIndex {
		return
	}
	for index := max(epoch.committedIndex, epoch.base.Index) + 1; index <= position.Index; index++ {
		entry, config := s.entries[record.Position{Epoch: position.Epoch, Index: index}], &epoch.config
		entry.holders = append(k.findProcesses(config.Replicas[:1]),
			k.listHolders(config.Replicas[1:], epoch.acceptedIndexes[:], index)...)
		entry.witnesses = k.listHolders(config.Witnesses[:], epoch.hedgedIndexes[:], index)
		entry.committedAt = k.now
		if entry.write != nil {
			k.checkAdmitted(entry.holders[0], s, entry)
		}
		k.Coverage.countIf(PathHedgedCommit, len(entry.holders) == 2 && len(entry.witnesses) > 0)
	}
	epoch.committedIndex, s.committed = position.Index, record.MaxPosition(s.committed, position)
	k.checkRetained(s, position.Epoch, position.Epoch)
	committedAt := k.now
	s.lastCommitAt = committedAt
	k.After(logstream.FlushDeadline, func() { k.checkFlushed(s, position, committedAt) })
}

func (k *checker) listHolders(
	participants []clustermap.Incarnation, reachedIndexes []uint64, index uint64,
) (holders []*Process) {
	for slot, participant := range participants {
		if reachedIndexes[slot] >= index {
			holders = append(holders, k.byIncarnation[participant])
		}
	}
	return holders
}

// checkRetained checks that each started epoch from firstLater on inherits what epoch committed.
func (k *checker) checkRetained(s *shardHistory, epoch, firstLater record.Epoch) {
	history := s.getEpoch(epoch)
	if history.committedIndex == 0 {
		return
	}
	for _, later := range s.listStartedEpochs(max(firstLater, epoch+1)) {
		kept, isKnown := s.findAncestor(record.Position{Epoch: later}, epoch)
		if !isKnown {
			continue
		}
		if kept.Epoch != epoch {
			kept = history.base
		}
		for index := kept.Index + 1; index <= history.committedIndex; index++ {
			k.checkLoss(s, s.entries[record.Position{Epoch: epoch, Index: index}], later)
		}
	}
}

// checkLoss checks that P1 permits the start of epoch without entry, which was committed.
func (k *checker) checkLoss(s *shardHistory, entry *logEntry, epoch record.Epoch) {
	position := entry.Position()
	fail := func(reason string) {
		k.failf("P1", "epoch %d of shard %d starts after %v without the committed entry %v of %v, %s",
			epoch, s.id, tracePosition(s.getEpoch(epoch).base), tracePosition(position), entry.holders, reason)
	}
	switch {
	case entry.isLossPermitted:
	case position.Index <= s.getEpoch(position.Epoch).flushedIndex:
		fail("which was in the bucket")
	case !k.areDead(entry.holders):
		fail("who are not all dead")
	case !k.areDead(entry.witnesses) && !k.areDead(k.findProcesses(s.getEpoch(position.Epoch).config.Replicas[:])):
		fail("although a follower and a witness that holds it are not dead")
	case k.isOnStoppedWitness(s, entry, s.getEpoch(epoch).base) && k.bucket.lastDamageAt == 0:
		fail("although a witness stored it at its clean stop")
	case !slices.ContainsFunc(s.lossReports, func(report clustermap.LossReport) bool {
		return position.Epoch < report.Epoch && report.Epoch <= epoch && !s.contains(report.LastPosition, position)
	}):
		fail("and no loss report covers it")
	default:
		k.tracef("s%d loses %v, as P1 permits", s.id, tracePosition(position))
		entry.isLossPermitted = true
		k.Coverage[PathPermittedLoss]++
	}
}

// isLost reports whether the newest epoch lacks entry. That includes an entry which only the start of a
// later epoch committed: checkLoss checks the loss of that start, and does not mark the entry.
func (s *shardHistory) isLost(entry *logEntry) bool {
	position := entry.Position()
	if entry.isLossPermitted || position.Epoch >= s.startedEpoch {
		return entry.isLossPermitted
	}
	kept, isKnown := s.findAncestor(record.Position{Epoch: s.startedEpoch}, position.Epoch)
	return isKnown && !s.contains(kept, position)
}

// isDead reports whether the map counts p as dead. observeMap checks that it may.
func (k *checker) isDead(p *Process) bool {
	return k.current.GetState(p.Incarnation) == clustermap.Dead
}

func (k *checker) areDead(processes []*Process) bool {
	return !slices.ContainsFunc(processes, func(p *Process) bool { return !k.isDead(p) })
}

// checkFlushed runs at the flush deadline of position.
func (k *checker) checkFlushed(s *shardHistory, position record.Position, committedAt time.Duration) {
	entry := s.entries[position]
	if entry.isLossPermitted || s.isStored(position) {
		return
	}
	for _, p := range entry.holders {
		if !p.isEnded && !k.isDead(p) && p.disturbanceCount == 0 && p.lastDisturbedAt < committedAt {
			k.failf("P1", "entry %v of shard %d is not in the bucket %v after its commit, although %v was running",
				tracePosition(position), s.id, logstream.FlushDeadline, p)
		}
	}
}
