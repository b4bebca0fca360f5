package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/testing/compressed"
)

// Each value of the workload ends in a marker that names its write. The checks of erasure search the
// bytes of every object for markers, so they depend on no index, manifest or format of the nodes.

const (
	markerPrefix     = "<w"
	markerDigitCount = 6
	// markerDigits occur in no key or value. Decimal digits can follow a request ID that ends like markerPrefix.
	markerDigits = "GHIJKLMNOP"
	// erasureRequestCount bounds the sequential bucket requests of an erasure, at the highest latency.
	erasureRequestCount = 40
	// stoppedStreamTrimInterval is the controller's, which a seed's shorter TrimInterval does not lower.
	stoppedStreamTrimInterval = 4 * time.Second
)

// newMarker returns the marker of the write with the given ID.
func (w *workload) newMarker(id record.RequestID) string {
	w.markedIDs = append(w.markedIDs, id)
	return formatMarker(len(w.markedIDs) - 1)
}

func formatMarker(number int) string {
	return markerPrefix + strings.Map(func(digit rune) rune { return rune(markerDigits[digit-'0']) },
		fmt.Sprintf("%0*d", markerDigitCount, number))
}

// appendMarkers appends the numbers of the markers in data.
func appendMarkers(numbers []int, data []byte) []int {
	for _, rest := range bytes.Split(data, []byte(markerPrefix))[1:] {
		number, digitCount := 0, 0
		for ; digitCount < min(len(rest), markerDigitCount); digitCount++ {
			digit := strings.IndexByte(markerDigits, rest[digitCount])
			if digit < 0 {
				break
			}
			number = 10*number + digit
		}
		if digitCount == markerDigitCount {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// listMarkers returns the numbers of the markers in an object, also in its compressed parts.
func listMarkers(data []byte) (numbers []int) {
	for part := range compressed.Expand(data) {
		numbers = appendMarkers(numbers, part)
	}
	return numbers
}

// isErasedBy reports whether write belongs to the account of deletion, and entered a log only before it.
func (write *writeHistory) isErasedBy(deletion *logEntry) bool {
	return bytes.Equal(write.Account, deletion.write.Account) &&
		!slices.ContainsFunc(write.entries, func(entry *logEntry) bool {
			return entry.Position().IsAfter(deletion.Position()) || entry.seenAt > deletion.seenAt
		})
}

// findUnerased returns an error that names an object with a value that one of deletions must erase, or
// nil. It searches the objects with the given keys, except for the orphans that were stored at or after lateAt.
// Unless lateAt is 0, it also omits what a process that was not up has stored since then.
func (w *workload) findUnerased(deletions []*logEntry, keys []string, lateAt time.Duration) error {
	for _, key := range keys {
		if storedAt, isOrphan := w.checker.orphanedAt[key]; isOrphan && storedAt >= lateAt ||
			lateAt > 0 && w.checker.storedByAbsentAt[key] >= lateAt {
			continue
		}
		object := w.bucket.objects[key]
		if err := w.findUnerasedIn(deletions, key, w.getMarkers(object.etag, object.data)); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) getMarkers(etag string, data []byte) []int {
	numbers, isKnown := w.markersByETag[etag]
	if !isKnown {
		numbers = listMarkers(data)
		w.markersByETag[etag] = numbers
	}
	return numbers
}

// findUnerasedOnDisks is findUnerased for the caches of processes. It skips the disks that were damaged, because a
// flipped bit turns one marker into another, and a copied file hides under another shard's name.
func (w *workload) findUnerasedOnDisks(deletions []*logEntry, processes []*Process) error {
	for _, p := range processes {
		if p == nil || p.disk.WasDamaged {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(p.disk.Files)) {
			markers := w.listCachedMarkers(p.disk.Files[name])
			if err := w.findUnerasedIn(deletions, p.Node.ID+":"+name, markers); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCachedMarkers returns the markers of a cache file. A hole can hide the start of a frame, whose literals
// then resemble other markers. So a part of an object in the bucket has only markers that the object has.
func (w *workload) listCachedMarkers(file []byte) []int {
	markers := listMarkers(file)
	if len(markers) == 0 {
		return nil
	}
	var stored []int
	hasObject := false
	for _, object := range w.bucket.objects {
		if isSparseCopy(file, object.data) {
			stored, hasObject = append(stored, w.getMarkers(object.etag, object.data)...), true
		}
	}
	return slices.DeleteFunc(markers, func(number int) bool { return hasObject && !slices.Contains(stored, number) })
}

// isSparseCopy reports whether each byte of file is zero, or that of data at the same offset.
func isSparseCopy(file, data []byte) bool {
	for offset, value := range file {
		if value != 0 && (offset >= len(data) || value != data[offset]) {
			return false
		}
	}
	return true
}

func (w *workload) findUnerasedIn(deletions []*logEntry, name string, markers []int) error {
	for _, number := range markers {
		if number < 0 || number >= len(w.markedIDs) {
			// A flipped bit has changed the marker.
			continue
		}
		write := w.checker.writes[w.markedIDs[number]]
		if index := slices.IndexFunc(deletions, write.isErasedBy); index >= 0 {
			deletion := deletions[index]
			return fmt.Errorf("%s has a value of write %x, whose account %s was deleted by entry %v of shard %d at %v",
				name, write.ID, write.Account, tracePosition(deletion.Position()),
				w.selectShard(write.Account), deletion.seenAt)
		}
	}
	return nil
}

// isRetained reports whether the committed log has deletion. isLossPermitted alone misses an entry that
// only a later epoch committed.
func (w *workload) isRetained(deletion *logEntry) bool {
	s := w.checker.shards[w.selectShard(deletion.write.Account)]
	return s.contains(record.MaxPosition(s.committed, s.manifest.Checkpoint.Position), deletion.Position()) &&
		!deletion.isLossPermitted
}

// listLastDeletions returns the last committed deletion of each account.
func (w *workload) listLastDeletions() (deletions []*logEntry) {
	for _, account := range w.accounts {
		s := w.checker.shards[w.selectShard(account)]
		for _, deletion := range slices.Backward(s.accountDeletions) {
			if bytes.Equal(deletion.write.Account, account) && w.isRetained(deletion) {
				deletions = append(deletions, deletion)
				break
			}
		}
	}
	return deletions
}

// isOrphan reports whether a PUT that applies now creates an object that only a later listing finds, which
// the guarantees exempt: a table of a replaced owner, a segment of a sealed stream, a relocated log from a
// controller that is not up, or an object whose sender has stopped waiting.
func (k *checker) isOrphan(request *BucketRequest) bool {
	isLate := request.hasReply || request.Process.isEnded
	if id, sequence, isSlot := parseSlotKey(request.Key); isSlot {
		return k.getStream(id).isSealed || isLate && sequence < k.getStream(id).deletedCount
	}
	if id, _, isRelocatedLog := logstream.ParseRelocatedLogKey(request.Key); isRelocatedLog &&
		id != request.Process.Incarnation &&
		k.current.GetState(request.Process.Incarnation) != clustermap.Up {
		return true
	}
	if !strings.Contains(request.Key, "/tables/") {
		return isLate || k.getStream(request.Process.Incarnation).isSealed
	}
	id, _ := table.ParseObjectKey(request.Key)
	return isLate || k.shards[id.Shard].startedEpoch > id.Epoch
}

// getMinErasureDelay returns the least ErasureDelay that leaves time for a flush and the erasure's requests.
func (s *Settings) getMinErasureDelay() time.Duration {
	return logstream.FlushDeadline + erasureRequestCount*s.BucketLatency
}

// getSettlingTime returns how long the bucket can apply a PUT after its sender has read the map.
func (s *Settings) getSettlingTime() time.Duration {
	return erasure.SelectPutLifetime(cmp.Or(s.Storage.ErasureDelay, storage.DefaultErasureDelay)) + uploadIdleTimeout
}

// getRewriteAllowance is 0 unless an owner has more tables than it can rewrite in a quarter of ErasureDelay,
// which the guarantees exclude. Tables pass through the memory for merges, which sets that rate: first
// for a rewrite that is already running, and then for the deletion's own.
func (r *run) getRewriteAllowance() time.Duration {
	const rewriteCount, requestsPerStep = 2, 3
	bytesByOwner, maxOwnedBytes := map[*Process]int{}, 0
	for _, key := range r.ListKeys("shards/") {
		if id, isTable := table.ParseObjectKey(key); isTable {
			owner := r.GetOwner(id.Shard)
			bytesByOwner[owner] += len(r.bucket.objects[key].data)
			maxOwnedBytes = max(maxOwnedBytes, bytesByOwner[owner])
		}
	}
	mergeMemoryBytes := int(r.Settings.Storage.MemtableLimitBytes / 3)
	rewriteTime := time.Duration(requestsPerStep*maxOwnedBytes/mergeMemoryBytes) * r.Settings.BucketLatency
	if rewriteTime <= r.Settings.Storage.ErasureDelay/4 {
		return 0
	}
	return rewriteCount * rewriteTime
}

// maybeRequireErasure deletes an account, and sometimes ends a replica of its shard meanwhile. The values
// of that account, and of all that were deleted under the earlier faults, must leave the bucket in time.
func (r *run) maybeRequireErasure() {
	if !r.drawPhase(0.1) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	r.requireErasure(r.drawChance(0.3), r.drawChance(0.5))
	if len(r.Nodes) > 3 && r.drawChance(0.5) && r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		r.eraseDuringPause()
	}
}

// eraseDuringPause pauses an owner with failed PUTs of an account's values. They arrive, and it repeats them, once
// the account's erasure is reported. checkErasuresAreFinal checks the result.
func (r *run) eraseDuringPause() {
	account := drawOne(r.random, r.load.accounts...)
	shard, prefix := r.load.selectShard(account), drawOne(r.random, logstream.KeyPrefix, "shards/")
	owner, hasFailedPut := r.GetOwner(shard), false
	late := r.InterceptRequests(func(request *BucketRequest) Action {
		hasAccount := slices.ContainsFunc(listMarkers(request.Data), func(number int) bool {
			return number < len(r.load.markedIDs) &&
				bytes.Equal(r.checker.writes[r.load.markedIDs[number]].Account, account)
		})
		if request.Process != owner || !strings.HasPrefix(request.Key, prefix) || !hasAccount {
			return Pass
		}
		hasFailedPut = true
		return ApplyLate
	})
	r.RunUntil(settleTimeout, func() bool { return hasFailedPut })
	late.Remove()
	owner.Pause()
	r.RunFor(FailoverDeadline)
	if call := r.Execute(r.NewWrite(record.WriteHeader{Account: account, DeleteAccount: true})); call.IsOK() {
		deletion := r.checker.shards[shard].entries[call.GetRevision()]
		r.load.watchErasure(deletion)
		r.pollUntil(r.Settings.Storage.ErasureDelay+2*r.Settings.getSettlingTime(),
			func() bool { return slices.Contains(r.load.finalErasures, deletion) })
	}
	late.Release()
	owner.Resume()
	r.RunFor(logstream.FlushDeadline)
	// The shards move back once their tables, which long erasures have let grow, are in the returning node's cache.
	r.pollUntil(r.getRewriteAllowance(), func() bool { return r.GetStatus().Ready })
	r.RequireReady()
}

// requireErasure allows the tables no time beyond ErasureDelay, except for a failover that it causes.
func (r *run) requireErasure(pausesLoad, endsReplica bool) {
	call := r.Execute(r.NewWrite(record.WriteHeader{
		Account: drawOne(r.random, r.load.accounts...), DeleteAccount: true,
	}))
	deletions, startedAt, config := r.load.listLastDeletions(), r.now, &r.Settings.Storage
	allowance := r.getRewriteAllowance()
	r.load.isPaused = pausesLoad
	if endsReplica {
		r.RunFor(r.drawSkewedDuration(config.ErasureDelay))
		target := drawOne(r.random,
			append(r.GetFollowers(call.shard), r.GetOwner(call.shard), r.GetOwner(call.shard))...)
		drawOne(r.random, target.Stop, func() { target.Node.Restart() }, func() { r.silence(PathSilentNode, target) })()
		allowance += FailoverDeadline
	}
	requireErasure := func(prefix string, timeout time.Duration) {
		var err error
		deadline := startedAt + timeout
		search := func() { err = r.load.findUnerased(deletions, r.ListKeys(prefix), 0) }
		r.pollUntil(max(deadline-r.now, 1), func() bool {
			search()
			r.Coverage.countIf(PathPendingErasure, err != nil)
			if err != nil && r.now < deadline && deadline <= r.now+pollInterval {
				// The state at the deadline decides, not that at the last poll.
				r.After(deadline-r.now, search)
			}
			return err == nil
		})
		if err != nil {
			r.failf("erasure", "after %v, %v", timeout, err)
		}
	}
	requireErasure("shards/", config.ErasureDelay+allowance)
	trimDelay := max(r.Settings.TrimInterval, stoppedStreamTrimInterval) + r.Settings.getMinErasureDelay()
	logDelay := config.ErasureDelay
	if config.ErasureDelay < max(core.MinSafeErasureDelay, 3*config.CheckpointAge) {
		// A node warns of such a delay, or lowers its checkpoint age, so only the log's own bound applies.
		logDelay = max(logDelay, config.CheckpointAge*9/8+trimDelay)
	}
	requireErasure("", logDelay+allowance)
	// The faults of later phases then meet an erasure that is final.
	r.pollUntil(2*r.Settings.getSettlingTime(), func() bool { return !r.load.isWatchingErasure })
	r.load.isPaused = false
	r.endSilence()
	r.RequireReady()
}

// watchErasure asks all nodes about a deletion, as delete-account --wait-erased does, until they report its
// erasure. The tables and the log must then have none of the account's earlier values, not even from a late PUT
// that preceded the queries.
func (w *workload) watchErasure(deletion *logEntry) {
	w.bucket.onStored = w.checkErasuresAreFinal
	w.After(w.drawDuration(0, 2*time.Second), func() {
		routes := w.client.routes
		query := record.Query{Kind: record.QueryErasure, Account: deletion.write.Account, Deletion: deletion.Position()}
		w.isWatchingErasure = !w.isPaused && routes != nil && w.isRetained(deletion)
		if !w.isWatchingErasure {
			return
		}
		// At cluster version 4, a process that is down, and so is not asked, may flush earlier entries at any time.
		keys, askedAt := slices.DeleteFunc(w.ListKeys(""), isAnswersKey), w.now
		isFinal := w.GetMap().ClusterVersion >= clusterversion.V5 && !w.Settings.IgnoresExpiry
		query.MapVersion = routes.MapVersion
		var calls []*Call
		var asked []*Process
		for _, node := range routes.Nodes {
			asked = append(asked, w.network.listeners[node.Address])
			calls = append(calls, w.Send(w.network.listeners[node.Address], w.NewQuery(query)))
		}
		w.client.refreshRoutes()
		w.After(attemptTimeout, func() {
			w.isWatchingErasure = !isErasureReported(calls) ||
				!slices.Equal(w.client.routes.Nodes, routes.Nodes) || !w.isRetained(deletion)
			if w.isWatchingErasure {
				w.watchErasure(deletion)
				return
			}
			w.Coverage[PathReportedErasure]++
			if w.mayReportCorruption() {
				return
			}
			deletions := []*logEntry{deletion}
			if isFinal && w.bucket.lastDamageAt == 0 {
				keys, askedAt, w.finalErasures = w.ListKeys(""), w.now+1, append(w.finalErasures, deletion)
			}
			err := cmp.Or(w.findUnerased(deletions, keys, askedAt), w.findUnerasedOnDisks(deletions, asked))
			if err != nil {
				w.failf("erasure", "the nodes of map %d report an erasure, but %v", routes.MapVersion, err)
			}
		})
	})
}

// checkErasuresAreFinal follows each PUT. Only damage, which includes a restored copy, may undo an erasure.
func (w *workload) checkErasuresAreFinal(key string) {
	if len(w.finalErasures) == 0 || w.bucket.lastDamageAt != 0 {
		return
	}
	if err := w.findUnerased(w.finalErasures, []string{key}, w.now+1); err != nil {
		w.failf("erasure", "after the report of an erasure, %v", err)
	}
}

func isErasureReported(calls []*Call) (hasOwner bool) {
	for _, call := range calls {
		if !call.IsOK() || record.ErasureState(call.Body[0]) == record.ErasurePending {
			return false
		}
		hasOwner = hasOwner || record.ErasureState(call.Body[0]) == record.ErasedByOwner
	}
	return hasOwner
}
