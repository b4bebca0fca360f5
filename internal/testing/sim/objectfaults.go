package sim

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// damageDeadline is the time within which status must name a damaged object that affects a shard, and
// within which service must return after its repair.
const damageDeadline = 30 * time.Second

// getForeignBucket returns the objects of another cluster, which has some of every kind.
var getForeignBucket = sync.OnceValue(func() map[string][]byte {
	settings := NewSettings(3)
	settings.ShardCount, settings.Storage.CheckpointAge = 4, time.Second
	c := NewCluster(settings, nil)
	defer c.Close()
	objects := map[string][]byte{}
	for range 4 {
		c.RequireWritable()
		c.RunFor(logstream.FlushDeadline / 2)
		maps.Copy(objects, c.SnapshotBucket())
		c.GetOwner(0).Node.Restart()
	}
	return objects
})

// classifyObject returns the kind of an object, such as "manifest".
func classifyObject(key string, data []byte) string {
	_, _, isSlot := parseSlotKey(key)
	_, _, isRelocatedLog := logstream.ParseRelocatedLogKey(key)
	_, isTable := table.ParseObjectKey(key)
	switch directory, _, _ := strings.Cut(key, "/"); {
	case isSlot && logstream.IsSeal(len(data)):
		return "seal"
	case isSlot:
		return "segment"
	case isRelocatedLog:
		return "relocated log"
	case isTable:
		return "table"
	case directory == "streams" || directory == "shards":
		return path.Base(key)
	default:
		return directory
	}
}

// maybeDamageObject removes or replaces one object while the nodes run or are stopped, and restores it
// later. Meanwhile no result may be wrong and no needed object deleted, as always.
func (r *run) maybeDamageObject() {
	if !r.drawPhase(0.12) || !r.pollUntil(settleTimeout, r.isSettled) {
		return
	}
	isStopped := r.drawChance(0.4)
	if isStopped {
		r.killAllNodesAfterFlush()
	}
	key := r.drawObjectKey()
	content := r.drawDamagedContent(key)
	for content == nil && r.isOnlyEvidenceOfNewestMap(key) {
		// The nodes start without their records here, so this loss leaves no evidence, which the guarantees state.
		content = r.drawDamagedContent(key)
	}
	r.SetObject(key, content)
	r.Coverage[PathDamagedObject]++
	if isStopped {
		r.startAllNodes()
		r.load.isPaused = false
	} else if r.drawChance(0.5) {
		r.GetOwner(drawOne(r.random, r.listAffectedShards(key)...)).Node.Restart()
	}
	r.RunFor(r.drawSkewedDuration(damageDeadline))
	r.requireServiceOrDiagnosis(key)
	affected := r.listAffectedShards(key)
	r.requireWritable(slices.DeleteFunc(r.listShards(),
		func(shard record.ShardID) bool { return slices.Contains(affected, shard) }), FailoverDeadline)
	r.restoreAndRequireService()
}

func (r *run) restoreAndRequireService() {
	r.RestoreObjects()
	r.requireWritable(r.listShards(), damageDeadline)
	var failure error
	if !r.pollUntil(readyTimeout, func() bool { failure = r.checkService(); return failure == nil }) {
		r.failf("damage", "service has not returned %v after the repair: %v", readyTimeout, failure)
	}
	r.RequireReady()
}

// drawObjectKey favours manifests, on which most rules bear. The other kinds of object are equally likely.
func (r *run) drawObjectKey() string {
	keysByKind := map[string][]string{}
	for _, key := range r.bucket.keys {
		if kind := classifyObject(key, r.GetObject(key)); kind != "segment" || r.checker.isSegmentReferenced(key) {
			keysByKind[kind] = append(keysByKind[kind], key)
		}
	}
	if manifests := keysByKind["manifest"]; len(manifests) > 0 && r.drawChance(0.3) {
		return drawOne(r.random, manifests...)
	}
	return drawOne(r.random, keysByKind[drawOne(r.random, slices.Sorted(maps.Keys(keysByKind))...)]...)
}

// isSegmentReferenced reports whether a later slot says that the segment was stored. The loss of any
// other segment leaves no evidence, which the guarantees state.
func (k *checker) isSegmentReferenced(key string) bool {
	id, sequence, _ := parseSlotKey(key)
	stream := k.getStream(id)
	return sequence < stream.flushedCount &&
		(stream.isSealed || sequence < stream.segments[stream.flushedCount-1].FlushedCount)
}

// drawDamagedContent returns nil for a missing object, or a corrupt, foreign, older or newer one.
func (r *run) drawDamagedContent(key string) []byte {
	original, foreign := r.GetObject(key), getForeignBucket()
	kind, candidates := classifyObject(key, original), [][]byte{nil, nil}
	if corrupt := slices.Clone(original); len(corrupt) > 0 {
		corrupt[r.random.IntN(len(corrupt))] ^= 1
		candidates = append(candidates, corrupt)
	}
	foreignKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(foreign)), func(other string) bool {
		return classifyObject(other, foreign[other]) != kind || foreign[key] != nil && other != key
	})
	if len(foreignKeys) > 0 {
		candidates = append(candidates, foreign[drawOne(r.random, foreignKeys...)])
	}
	// The map's newest copy is the evidence of its version.
	isDetectable := key != clustermap.Key || r.GetObject(clustermap.GetNumberedKey(r.GetMap())) != nil
	if versions := r.bucket.olderVersions[key]; len(versions) > 0 && isDetectable {
		candidates = append(candidates, versions[len(versions)-1], drawOne(r.random, versions...))
	}
	if kind == "manifest" {
		newer := *r.checker.shards[r.listAffectedShards(key)[0]].manifest
		duplicate := newer
		newer.Epoch, duplicate.ClusterID = newer.Epoch+1000, "twin"
		candidates = append(candidates, newer.Encode(), duplicate.Encode())
	}
	return drawOne(r.random, candidates...)
}

func (r *run) listAffectedShards(key string) []record.ShardID {
	if id, isTable := table.ParseObjectKey(key); isTable {
		return []record.ShardID{id.Shard}
	}
	if shard, isManifest := manifest.ParseObjectKey(key); isManifest {
		return []record.ShardID{shard}
	}
	return r.listShards()
}

// requireServiceOrDiagnosis requires that every shard serves, or that an operator is told the key.
func (r *run) requireServiceOrDiagnosis(key string) {
	var failure error
	isServingOrDiagnosed := func() bool {
		failure = nil
		if !r.isDiagnosed(key) {
			failure = r.checkService()
		}
		return failure == nil
	}
	isSatisfied := r.pollUntil(damageDeadline, isServingOrDiagnosed)
	if !isSatisfied && !r.load.isPaused && isRefusedForMemory(failure) {
		// The workload can take all that the smallest memtables free. Damage would keep them full without it.
		r.load.isPaused = true
		isSatisfied = r.pollUntil(damageDeadline, isServingOrDiagnosed)
		r.load.isPaused = false
	}
	if !isSatisfied && !r.isDiagnosed(key) &&
		!slices.ContainsFunc(slices.Collect(maps.Keys(r.bucket.originals)), r.isDiagnosed) {
		r.failf("damage", "status does not name %s after %v, although %v; problems %+v",
			key, damageDeadline, failure, r.GetStatus().Problems)
	}
	r.Coverage.countIf(PathDiagnosedObject, r.isDiagnosed(key))
}

// isRefusedForMemory includes a read that would have to log the delete of an expired record in a full node.
func isRefusedForMemory(err error) bool {
	failure := record.ConvertError(err)
	return failure.Code == record.CodeBufferFull || failure.Code == record.CodeUnavailable &&
		strings.Contains(failure.Message, "cannot delete an expired record: the node's memory is full")
}

// isDiagnosed reports whether status names key, or a process that could not start does.
func (r *run) isDiagnosed(key string) bool {
	// An older bound cannot be told from the loss of the segments above it, so any key of its stream counts.
	key = strings.TrimSuffix(key, "bound")
	return strings.Contains(fmt.Sprint(r.GetStatus().Problems), key) ||
		slices.ContainsFunc(r.processes, func(p *Process) bool {
			hasJoined := p.Core != nil && p.Core.GetMap().FindMember(p.Incarnation) != nil
			return !hasJoined && p.ExitErr != nil && strings.Contains(p.ExitErr.Error(), key)
		})
}

// checkService writes to every shard and reads every account, and returns the first failure.
func (r *run) checkService() error {
	calls := r.load.newExports()
	for _, shard := range r.listShards() {
		calls = append(calls, r.newProbe(shard))
	}
	for _, call := range calls {
		r.client.Start(call, FailoverDeadline)
	}
	for _, call := range calls {
		if !r.Wait(call).IsDone || !isResult(&wire.Reply{Failure: call.Failure}) {
			return fmt.Errorf("%v failed: %w", call, call.Failure)
		}
	}
	return nil
}

// maybeEmptyBucket removes every object under running nodes, which must then refuse writes.
func (r *run) maybeEmptyBucket() {
	// A process that starts on the empty bucket finds no evidence of the cluster, which the guarantees state.
	// One that has not joined yet would lose its registration, exit, and be started again.
	isJoining := func(n *Node) bool { return r.GetMap().FindMember(n.Process.Incarnation) == nil }
	if !r.drawPhase(0.01) || !r.pollUntil(settleTimeout,
		func() bool { return r.areAllNodesSettled() && !slices.ContainsFunc(r.Nodes, isJoining) }) {
		return
	}
	r.Coverage[PathEmptiedBucket]++
	for _, key := range r.ListKeys("") {
		r.RemoveObject(key)
	}
	r.RunFor(damageDeadline)
	for _, shard := range r.listShards() {
		if r.Wait(r.client.Start(r.newProbe(shard), 0)).IsOK() {
			r.failf("damage", "shard %d acknowledges writes %v after the bucket was emptied", shard, damageDeadline)
		}
	}
	if cluster := r.GetStatus(); cluster.Ready || !r.isDiagnosed(clustermap.Key) {
		r.failf("damage", "%v after the bucket was emptied, status says ready %t with the problems %+v",
			damageDeadline, cluster.Ready, cluster.Problems)
	}
	r.restoreMissingObjects()
	if len(r.bucket.originals) > 0 {
		// A seal in the slot of a segment must not cause the deletion of later ones.
		r.RunFor(damageDeadline)
	}
	r.restoreAndRequireService()
}

// maybeCopyBucket starts nodes on a copy of the bucket, with new IDs or those of members. They reach the
// cluster, but must get no link to it and must exit.
func (r *run) maybeCopyBucket() {
	if !r.drawPhase(0.02) || !r.pollUntil(settleTimeout, r.isSettled) {
		return
	}
	r.Coverage[PathCopiedBucket]++
	copied, prefix := newObjectStore(), drawOne(r.random, "n", "copy")
	copied.objects, copied.keys = maps.Clone(r.bucket.objects), r.ListKeys("")
	var processes []*Process
	for _, original := range r.Nodes[:3] {
		n := *original
		n.ID, n.address, n.bucket, n.Disk = fmt.Sprint(prefix, n.index),
			fmt.Sprint("copy:", n.index), &copied, new(cachetest.FileSystem)
		processes = append(processes, n.startProcess())
	}
	if !r.RunUntil(damageDeadline,
		func() bool { return !slices.ContainsFunc(processes, func(p *Process) bool { return !p.isEnded }) }) {
		r.failf("damage", "some of %v still run %v after their start on a copy of the bucket",
			processes, damageDeadline)
	}
	r.RequireWritable()
}

// voidSealPeriod seeds have one with maybeStoreVoidSeal. It is coprime to the other periods.
const voidSealPeriod = 7

// maybeStoreVoidSeal gives the slot of a segment that was just collected to a seal, as the late PUT of a recovery with
// an older listing would.
func (c *Cluster) maybeStoreVoidSeal(key string) {
	id, sequence, isSlot := parseSlotKey(key)
	if !isSlot || c.Settings.Seed%voidSealPeriod != 0 {
		return
	}
	stream := c.checker.getStream(id)
	if stream.isSealed && !stream.isClean && sequence < stream.flushedCount && c.bucket.lastDamageAt == 0 {
		for _, other := range c.ListKeys(logstream.KeyPrefix + id.String() + "/log/") {
			if seal := c.GetObject(other); logstream.IsSeal(len(seal)) {
				c.Coverage[PathVoidSeal]++
				c.bucket.store(key, seal)
				return
			}
		}
	}
}
