package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// streamHistory is every slot that a stream ever had, whether or not it has been deleted.
type streamHistory struct {
	segments map[logstream.Sequence]*logstream.Segment
	// submitted has what the process has sent for the slots that are not stored yet.
	submitted map[logstream.Sequence][]byte
	// flushedCount is the length of the gap-free prefix. A seal in the next slot ends it.
	flushedCount      logstream.Sequence
	isSealed, isClean bool
	// wasClean stays true when the clean seal is damaged: its process has stopped all the same.
	wasClean bool
	// stoppedAt is when the clean seal was last stored.
	stoppedAt time.Duration
	// sealedAt, unless 0, is when another process first sealed it.
	sealedAt time.Duration
	// previewedAt has the first preview by each process, if that precedes sealedAt. See recordPreview.
	previewedAt map[clustermap.Incarnation]time.Duration
	// deletedCount is one more than the highest slot that has been deleted.
	deletedCount logstream.Sequence
	// collected has the slots whose deletion was checked. A late PUT can fill one again, without its redactions.
	collected []logstream.Sequence
	// relocated logs has the fragments of each relocated log that is stored, by key.
	relocatedLogs map[string][]logstream.ShardFragment
}

// isUncollected reports whether a slot of the prefix has never been deleted.
func (s *streamHistory) isUncollected(sequence logstream.Sequence) bool {
	return s.deletedCount <= sequence && sequence < s.flushedCount
}

func (k *checker) getStream(id clustermap.Incarnation) *streamHistory {
	if k.streams[id] == nil {
		k.streams[id] = &streamHistory{
			segments: map[logstream.Sequence]*logstream.Segment{}, submitted: map[logstream.Sequence][]byte{},
			relocatedLogs: map[string][]logstream.ShardFragment{},
			previewedAt:   map[clustermap.Incarnation]time.Duration{},
		}
	}
	return k.streams[id]
}

func parseSlotKey(key string) (stream clustermap.Incarnation, sequence logstream.Sequence, ok bool) {
	if !strings.HasPrefix(key, logstream.KeyPrefix) {
		return 0, 0, false
	}
	return logstream.ParseSlotKey(key)
}

func isAnswersKey(key string) bool { return strings.HasSuffix(key, "/answers") }

// isOwnAnswers excludes the controller's rewrite of another process's answers.
func (r *BucketRequest) isOwnAnswers() bool {
	return r.Key == logstream.GetAnswersKey(r.Process.Incarnation)
}

// observeSubmission runs when a process sends a PUT.
func (k *checker) observeSubmission(request *BucketRequest) {
	id, sequence, isSlot := parseSlotKey(request.Key)
	if isSlot && id == request.Process.Incarnation && !logstream.IsSeal(len(request.Data)) {
		k.getStream(id).submitted[sequence] = request.Data
	} else if request.isOwnAnswers() && !request.Process.usesCopiedBucket() {
		k.checkSubmittedAnswers(request.Process, request.Data)
	}
}

// observeReplacement runs before the bucket applies a PUT. An owner may continue from an older manifest
// if no object that it needs has been deleted. The checks of its log and replies verify that.
func (k *checker) observeReplacement(key string) {
	if _, isDamaged := k.bucket.originals[key]; isDamaged && strings.HasSuffix(key, "/manifest") {
		id, _ := manifest.ParseObjectKey(key)
		stored, err := k.decodeManifest(id, k.GetObject(key))
		if err == nil && k.GetObject(key) != nil && stored.ClusterID != k.current.ClusterID {
			k.failf("P4", "a node has built on %s, which belongs to cluster %q", key, stored.ClusterID)
		}
		if older := k.shards[id].manifestsByETag[k.bucket.objects[key].etag]; older != nil {
			k.markDroppedTablesLost(older, k.shards[id].manifest)
			k.shards[id].manifest = older
		}
	}
}

// observeStored runs when the bucket has applied a PUT.
func (k *checker) observeStored(request *BucketRequest) {
	var err error
	if stream, sequence, isSlot := parseSlotKey(request.Key); isSlot {
		err = k.observeSlot(request, stream, sequence)
	} else if stream, shard, isRelocatedLog := logstream.ParseRelocatedLogKey(request.Key); isRelocatedLog {
		err = k.observeRelocatedLog(request, k.getStream(stream), shard)
	} else if request.isOwnAnswers() {
		err = k.checkStoredAnswers(request.Process, request.Data)
	} else if isMapKey(request.Key) {
		err = k.observeMapObject(request)
	} else if strings.HasSuffix(request.Key, "/manifest") {
		err = k.observeManifest(request)
	}
	k.checkObjectVersion(request)
	delete(k.orphanedAt, request.Key)
	if k.isOrphan(request) {
		k.orphanedAt[request.Key] = k.now
	}
	delete(k.storedByAbsentAt, request.Key)
	if k.current.GetState(request.Process.Incarnation) != clustermap.Up {
		k.storedByAbsentAt[request.Key] = k.now
	}
	k.Coverage.countIf(PathStoredAnswer, isAnswersKey(request.Key))
	if err != nil {
		k.failf("P4", "%v stored %s, which is malformed: %v", request.Process, request.Key, err)
	}
}

func (k *checker) observeSlot(request *BucketRequest, id clustermap.Incarnation, sequence logstream.Sequence) error {
	stream := k.getStream(id)
	if logstream.IsSeal(len(request.Data)) {
		k.observeSeal(request.Process, id, sequence)
		return nil
	}
	segment, err := logstream.DecodeSegment(request.Data)
	if err != nil {
		return err
	}
	for _, fragment := range segment.Fragments {
		k.observeFragment(k.shards[fragment.Shard], fragment.Fragment)
	}
	if replaced := stream.submitted[sequence]; replaced != nil && request.Process.Incarnation != id {
		missing, err := logstream.DecodeSegment(replaced)
		if err != nil {
			return err
		}
		k.checkCheckpointed(request.Process, request.Key, missing.Fragments)
	}
	delete(stream.submitted, sequence)
	stream.segments[sequence] = segment
	for ; !stream.isSealed && stream.segments[stream.flushedCount] != nil; stream.flushedCount++ {
		for _, fragment := range stream.segments[stream.flushedCount].Fragments {
			k.checkFlushedFragment(k.byIncarnation[id], fragment)
			for _, entry := range fragment.Entries {
				k.observeFlushed(k.shards[fragment.Shard], entry.Position(), id)
			}
		}
	}
	return nil
}

func (k *checker) observeRelocatedLog(request *BucketRequest, stream *streamHistory, shard record.ShardID) error {
	fragments, err := logstream.DecodeRelocatedLog(request.Data)
	for _, fragment := range fragments {
		stream.relocatedLogs[request.Key] = append(stream.relocatedLogs[request.Key],
			logstream.ShardFragment{Shard: shard, Fragment: fragment})
	}
	k.Coverage[PathRelocatedLog]++
	return err
}

// hasCopy reports whether a stored relocated log has run.
func (k *checker) hasCopy(s *streamHistory, fragment logstream.ShardFragment) bool {
	checkpointed := k.shards[fragment.Shard].manifest.Checkpoint.Position
	// A copy leaves out the checkpointed entries.
	isCopy := func(other logstream.ShardFragment) bool {
		cutCount := len(fragment.Entries) - len(other.Entries)
		return reflect.DeepEqual(other, fragment) || other.Shard == fragment.Shard && cutCount > 0 &&
			other.Previous == fragment.Entries[cutCount-1].Position() && !other.Previous.IsAfter(checkpointed) &&
			reflect.DeepEqual(other.Entries, fragment.Entries[cutCount:])
	}
	for _, fragments := range s.relocatedLogs {
		if slices.ContainsFunc(fragments, isCopy) {
			return true
		}
	}
	return false
}

func (k *checker) observeFlushed(s *shardHistory, position record.Position, stream clustermap.Incarnation) {
	epoch, index := s.getEpoch(position.Epoch), position.Index
	if index > epoch.storedIndex && stream != epoch.config.Owner() && epoch.config.HasReplica(stream) {
		k.Coverage[PathFollowerFlush]++
	}
	var recovery record.Epoch
	if newest := s.epochs[len(s.epochs)-1]; !newest.isStarted && newest.config.Owner() == stream {
		recovery = newest.number
	}
	epoch.raiseStoredIndex(index, recovery)
	if epoch.config.HasReplica(stream) {
		epoch.flushedIndex = max(epoch.flushedIndex, index)
	}
}

func (k *checker) observeSeal(writer *Process, id clustermap.Incarnation, sequence logstream.Sequence) {
	stream, owner := k.getStream(id), k.byIncarnation[id]
	switch {
	case writer != owner && !k.isDead(owner):
		k.failf("P1", "%v sealed the stream of %v, which is not dead", writer, owner)
	case sequence < stream.flushedCount:
		k.Coverage[PathVoidSeal]++
	case sequence > stream.flushedCount:
		k.failf("P1", "%v sealed the stream of %v at %d, beyond its first free slot %d",
			writer, owner, sequence, stream.flushedCount)
	case writer == owner:
		stream.isSealed, stream.isClean, stream.wasClean, stream.stoppedAt = true, true, true, k.now
		k.Coverage[PathCleanSeal]++
		k.checkCleanSeal(owner)
	default:
		stream.isSealed, stream.sealedAt = true, cmp.Or(stream.sealedAt, k.now)
		k.Coverage[PathSeal]++
	}
}

func (k *checker) observeMap(data []byte) error {
	next, err := clustermap.Decode(data)
	if err != nil {
		return err
	}
	previous := k.current
	k.mapCommits.record(next, data)
	k.current, k.committedMaps = next, append(k.committedMaps, timedMap{next, k.now})
	k.traceMap(previous, next)
	k.checkSettingsChange(previous.Settings, next.Settings)
	if next.Version != previous.Version+1 {
		k.failf("P4", "map version %d follows version %d", next.Version, previous.Version)
	}
	// Replies may refuse any time before CreatedMs, so it must not move once a shard can have been written.
	if next.CreatedMs != previous.CreatedMs && previous.GetMaxEpoch() > 0 {
		k.failf("P4", "the creation time moved from %d to %d", previous.CreatedMs, next.CreatedMs)
	}
	for _, member := range previous.Members {
		if state := next.GetState(member.Incarnation); member.State == clustermap.Dead && state != clustermap.Dead {
			k.failf("P4", "the dead process %v is %v again", k.byIncarnation[member.Incarnation], state)
		} else if member.State != clustermap.Dead && state == clustermap.Dead {
			k.checkDeath(k.byIncarnation[member.Incarnation], member.State)
		} else if member.State == clustermap.Up && state == clustermap.Down {
			k.byIncarnation[member.Incarnation].downSince = k.now
		}
	}
	k.checkRetiredQuorums()
	for index, s := range k.shards {
		k.observeConfigs(s, &previous.Shards[index], &next.Shards[index])
	}
	for _, report := range next.LossReports {
		if s := k.shards[report.Shard]; !slices.Contains(s.lossReports, report) {
			s.lossReports = append(s.lossReports, report)
			k.checkLossReport(s, report)
		}
	}
	return nil
}

// checkLossReport checks that some owner and follower have both died without a clean seal.
func (k *checker) checkLossReport(s *shardHistory, report clustermap.LossReport) {
	if report.Epoch == k.current.Source.PromotionEpoch {
		return // See checkPromotion.
	}
	k.Coverage[PathLossReport]++
	mayHaveLost := func(p *Process) bool {
		// A clean seal that arrives after the reporter's preview might as well have lost the slot to its seal.
		stream := k.getStream(p.Incarnation)
		previewedAt := stream.previewedAt[s.getEpoch(report.Epoch).config.Owner()]
		return k.isDead(p) && (!stream.isClean || previewedAt != 0 && previewedAt < stream.stoppedAt)
	}
	if !slices.ContainsFunc(s.epochs[:s.countEpochsBefore(report.Epoch)], func(epoch *epochHistory) bool {
		replicas := k.findProcesses(epoch.config.Replicas[:])
		return len(replicas) > 1 && mayHaveLost(replicas[0]) && slices.ContainsFunc(replicas[1:], mayHaveLost)
	}) {
		k.failf("P1", "epoch %d of shard %d has a loss report, but no two holders have died", report.Epoch, s.id)
	}
}

// checkDeath checks that only an operator's choice makes a running process dead, unless it was replaced or
// drained and no shard needs it.
// DeclareDeadAfter applies only to one that was paused, or had bucket faults, while it was down.
func (k *checker) checkDeath(p *Process, previousState clustermap.MemberState) {
	isReferenced := slices.ContainsFunc(k.current.Shards, func(shard clustermap.Shard) bool {
		return slices.ContainsFunc(shard.Configs, func(config clustermap.Config) bool {
			return config.HasReplica(p.Incarnation)
		})
	})
	timeout := k.Settings.DeclareDeadAfter
	hasTimedOut := timeout > 0 && previousState == clustermap.Down && k.now-p.downSince >= timeout &&
		(p.disturbanceCount > 0 || p.lastDisturbedAt > p.downSince)
	newest := k.current.FindNode(p.Node.ID)
	isRetired := newest == nil || newest.Incarnation != p.Incarnation || newest.IsDecommissioned
	switch {
	case p.isEnded, k.getStream(p.Incarnation).wasClean, !isReferenced && isRetired:
	case p.isDeclared, hasTimedOut:
		k.checkFenced(p)
		k.Coverage[PathFalseDeath]++
		k.Coverage.countIf(PathTimedOutDeath, !p.isDeclared)
	default:
		k.failf("P1", "the map counts %v as dead, but it is running and nobody declared it", p)
	}
}

func (k *checker) observeConfigs(s *shardHistory, previous, next *clustermap.Shard) {
	config := next.Current()
	if config.Epoch < previous.Current().Epoch || next.DurableEpoch < previous.DurableEpoch {
		k.failf("P4", "the epoch or durable epoch of shard %d went backward in map version %d", s.id, k.current.Version)
	}
	k.checkRetiredConfigs(s, previous, next)
	k.checkActivation(s, previous.Current(), next)
	epoch := s.getEpoch(config.Epoch)
	if epoch.config.Epoch != 0 && epoch.config.Participants() != config.Participants() {
		k.failf("P4", "epoch %d of shard %d changed its participants", config.Epoch, s.id)
	}
	if epoch.config.Epoch == 0 && config.Epoch > 1 && config.IsInSync() != previous.Current().IsInSync() {
		k.Coverage[PathPolicyChange]++
	}
	epoch.config, epoch.configuredIn = *config, cmp.Or(epoch.configuredIn, k.current)
}

func (k *checker) observeManifest(request *BucketRequest) error {
	id, _ := manifest.ParseObjectKey(request.Key)
	next, err := k.decodeManifest(id, request.Data)
	if err != nil {
		return err
	}
	s := k.shards[id]
	previous, position := s.manifest, next.Checkpoint.Position
	if len(s.manifestsByETag) == 0 {
		// The removal of a manifest is a rollback to the state before the first one.
		s.manifestsByETag[""] = previous
	}
	s.manifest, s.manifestsByETag[k.bucket.objects[request.Key].etag] = next, next
	k.tracef("s%d has a manifest of epoch %d through %v", id, next.Epoch, tracePosition(position))
	if next.Epoch < previous.Epoch || !s.contains(position, previous.Checkpoint.Position) {
		k.failf("P4", "%v replaced the manifest of shard %d, of epoch %d through %v, by one of epoch %d through %v",
			request.Process, id, previous.Epoch, tracePosition(previous.Checkpoint.Position),
			next.Epoch, tracePosition(position))
	}
	k.checkTableList(request, previous, next)
	k.checkVersionRows(request, next)
	for info := range next.Tables() {
		if key := info.ID.ObjectKey(); k.GetObject(key) == nil && k.bucket.originals[key] == nil {
			k.failf("P4", "%v stored a manifest that names the missing table %s", request.Process, key)
		}
	}
	for end := position; !end.IsZero(); end = s.getEpoch(end.Epoch).base {
		epoch := s.getEpoch(end.Epoch)
		epoch.raiseStoredIndex(end.Index, 0)
		epoch.flushedIndex = max(epoch.flushedIndex, end.Index)
	}
	if _, isCommitted := s.findCommit(position, nil); !isCommitted {
		k.failf("P4", "%v checkpointed shard %d through %v, which is not committed",
			request.Process, id, tracePosition(position))
	}
	s.checkpointed = record.MaxPosition(s.checkpointed, position)
	k.checkCheckpointRetained(s)
	k.Coverage[PathCheckpoint]++
	return nil
}

// checkCheckpointRetained checks that every epoch after the manifest's inherits its checkpoint.
func (k *checker) checkCheckpointRetained(s *shardHistory) {
	position := s.manifest.Checkpoint.Position
	for _, later := range s.listStartedEpochs(s.manifest.Epoch + 1) {
		kept, isKnown := s.findAncestor(record.Position{Epoch: later}, position.Epoch)
		if isKnown && !s.contains(kept, position) {
			k.failf("P4", "epoch %d of shard %d does not inherit the checkpoint through %v",
				later, s.id, tracePosition(position))
		}
	}
}

// observeDeletion runs before the bucket deletes an object that exists.
func (k *checker) observeDeletion(p *Process, key string) {
	if k.isReplacedManifestCopy(key) || k.isReplacedMarker(key) {
		return
	}
	if isAnswersKey(key) {
		// An early deletion makes a shard wait or lose entries, which the other checks detect.
		return
	}
	if id, sequence, isSlot := parseSlotKey(key); isSlot {
		k.checkSlotDeletion(p, key, k.getStream(id), sequence)
	} else if id, _, isRelocatedLog := logstream.ParseRelocatedLogKey(key); isRelocatedLog {
		k.checkCheckpointed(p, key, k.getStream(id).relocatedLogs[key])
		delete(k.getStream(id).relocatedLogs, key)
	} else if id, isTable := table.ParseObjectKey(key); isTable && !k.shards[id.Shard].manifest.CollectTableIDs()[id] {
		k.Coverage[PathTableDeletion]++
		k.checkTableDeletion(p, id)
	} else if !k.isUnusedRegistration(key) && (!isMapKey(key) || k.isNeededMapObject(key)) {
		k.failf("P4", "%v deleted %s, which is needed", p, key)
	}
}

// isReplacedManifestCopy reports whether key is the saved copy of a version that a later manifest has replaced.
func (k *checker) isReplacedManifestCopy(key string) bool {
	var shard record.ShardID
	var epoch record.Epoch
	var sequence uint64
	if _, err := fmt.Sscanf(key, "shards/%d/manifest.%d-%d", &shard, &epoch, &sequence); err != nil {
		return false
	}
	stored := k.shards[shard].manifest
	return epoch <= stored.Epoch && sequence < stored.Sequence
}

// isReplacedMarker reports whether key is the marker of a replaced version, and a later marker is stored or damaged.
func (k *checker) isReplacedMarker(key string) bool {
	marker, isMarker := manifest.ParseMarkerKey(key)
	if !isMarker || marker.Compare(k.shards[marker.Shard].manifest.GetMarker()) >= 0 {
		return false
	}
	keys := slices.AppendSeq(k.ListKeys(manifest.GetShardPrefix(marker.Shard)), maps.Keys(k.bucket.originals))
	return slices.ContainsFunc(keys, func(otherKey string) bool {
		other, isMarker := manifest.ParseMarkerKey(otherKey)
		return isMarker && other.Shard == marker.Shard && other.Compare(marker) > 0
	})
}

func (k *checker) isUnusedRegistration(key string) bool {
	return slices.ContainsFunc(k.processes, func(p *Process) bool {
		isUnused := k.current.FindMember(p.Incarnation) == nil && (p.isEnded || p.disturbanceCount > 0)
		return isUnused && key == clustermap.RegistrationKeyPrefix+p.Incarnation.String()
	})
}

func (k *checker) checkSlotDeletion(p *Process, key string, stream *streamHistory, sequence logstream.Sequence) {
	k.Coverage[PathSegmentDeletion]++
	stream.deletedCount = max(stream.deletedCount, sequence+1)
	if !stream.isSealed && sequence >= stream.flushedCount || stream.isSealed && sequence == stream.flushedCount {
		k.failf("P4", "%v deleted %s, which is a seal or beyond a gap", p, key)
	}
	if sequence >= stream.flushedCount || slices.Contains(stream.collected, sequence) {
		return
	}
	stream.collected = append(stream.collected, sequence)
	k.checkCheckpointed(p, key, slices.DeleteFunc(slices.Clone(stream.segments[sequence].Fragments),
		func(fragment logstream.ShardFragment) bool { return k.hasCopy(stream, fragment) }))
}

// checkCheckpointed checks that the tables have the fragments that p has deleted with key, or replaced by a filler.
func (k *checker) checkCheckpointed(p *Process, key string, fragments []logstream.ShardFragment) {
	for _, fragment := range fragments {
		if checkpointed := k.shards[fragment.Shard].manifest.Checkpoint.Position; fragment.End().IsAfter(checkpointed) {
			k.failf("P4", "%v deleted %s, which holds shard %d through %v, but the checkpoint ends at %v",
				p, key, fragment.Shard, tracePosition(fragment.End()), tracePosition(checkpointed))
		}
	}
}

// GetMap returns the map in the bucket. It has no members before the cluster is created.
func (c *Cluster) GetMap() *clustermap.Map { return c.checker.current }

// GetCheckpoint returns the position through which the manifest in the bucket covers shard.
func (c *Cluster) GetCheckpoint(shard record.ShardID) record.Position {
	return c.checker.shards[shard].manifest.Checkpoint.Position
}
