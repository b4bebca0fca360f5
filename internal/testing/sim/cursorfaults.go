package sim

import (
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// resumeEarlierCursor uses a cursor that only an earlier release can leave. It must expire, or return the first write
// that its consumer has not seen.
func (r *run) resumeEarlierCursor() {
	if !r.waitUntilSettled() {
		return
	}
	// One partition is always valid.
	cursor, _ := change.NewCursor(r.GetMap().ClusterID, r.Settings.ShardCount, 0, 1, 0)
	unseen := drawOne(r.random, r.writeAfterCursorAtTime, r.writeBeforeCursorOfVersion2)(cursor)
	r.Coverage[PathEarlierCursor]++
	if !r.pollUntil(readyTimeout, func() bool {
		section := r.consumeFirstShard(cursor)
		return section.Failure != nil && section.Failure.Code == record.CodeCursorExpired ||
			slices.ContainsFunc(section.Items, func(item change.Item) bool { return item.Revision == unseen })
	}) {
		r.failf("changes", "a cursor of an earlier release has neither expired nor returned %v", tracePosition(unseen))
	}
}

// writeAfterCursorAtTime opens cursor as if no shard had answered, and then restarts with clocks that are set back.
func (r *run) writeAfterCursorAtTime(cursor *change.Cursor) record.Position {
	r.RunFor(r.drawDuration(0, 15*time.Second))
	cursor.RecordTime(originMs*1000 + r.now.Microseconds())
	offset := -r.drawDuration(0, 20*time.Second)
	for _, n := range r.Nodes {
		n.ClockOffset = offset
	}
	r.restartAllNodes()
	return r.putProbedRecord(0).Position
}

// writeBeforeCursorOfVersion2 gives cursor the index of a write that another history has had, since cluster version 2
// recorded no start on a copy. The cluster is then upgraded from that version.
func (r *run) writeBeforeCursorOfVersion2(cursor *change.Cursor) record.Position {
	unseen := r.putProbedRecord(0).Position
	cursor.Origin, cursor.Positions[0].NextIndex = change.Origin{SinceUs: 1}, unseen.Index+1
	for range r.random.IntN(3) {
		r.putProbedRecord(0)
	}
	r.stopAllNodes()
	r.storeMapAsVersion2()
	r.restartAllNodes()
	r.RequireWritable()
	return unseen
}

// storeMapAsVersion2 rewrites a stopped cluster's map of version 4 without the times and skips of version 3.
func (c *Cluster) storeMapAsVersion2() {
	m := c.GetMap().Clone()
	m.CreatedMs, m.EpochTimeMs, m.EpochSkips = 0, 0, nil
	c.checker.current = m
	envelope := codec.Format{Magic: "QMAP", Version: uint8(clusterversion.V4)}
	body, err := envelope.Open(clustermap.Encode(m))
	if err == nil {
		body, err = zstd.DecodeTo(nil, body)
	}
	if err != nil {
		c.failf("upgrade", "the map is not of version 4: %v", err)
		return
	}
	const versionBytes, controllerBytes, flagsBytes, timesBytes = 8, 8, 1, 16
	start := len(codec.AppendBytes(nil, m.ClusterID)) + versionBytes + controllerBytes + flagsBytes
	envelope.Version = uint8(clusterversion.V2)
	encoded := zstd.EncodeTo(envelope.Begin(nil), slices.Delete(body, start, start+timesBytes))
	c.SetObject(clustermap.Key, envelope.End(encoded, 0))
}

// delayMapsOfOneProcess lets a process receive all but the maps while the replicas of the first shard end.
func (r *run) delayMapsOfOneProcess() {
	if !r.waitUntilSettled() {
		return
	}
	replicas := append(r.GetFollowers(0), r.GetOwner(0))
	stale := drawOne(r.random, slices.DeleteFunc(slices.Clone(r.processes), func(p *Process) bool {
		return slices.Contains(replicas, p) || p == r.GetController()
	})...)
	r.applyToRequests(Drop, func(request *BucketRequest) bool {
		return request.Process == stale && isMapKey(request.Key)
	})
	r.InterceptFrames(func(frame *Frame) Action {
		if frame.To == stale && frame.Type == wire.FrameMap {
			return Drop
		}
		return Pass
	})
	r.Coverage[PathDelayedMaps]++
	for _, p := range replicas[r.random.IntN(2):] {
		p.Node.Restart()
	}
	for deadline := r.now + logstream.FlushDeadline; r.now < deadline && r.violation == nil; r.RunFor(pollInterval) {
		r.checkLowerBounds(stale)
	}
}

// checkLowerBounds requires that a position has passed the losses and cold starts before its entry. Otherwise its
// consumer is told of a loss that precedes its opening, or its cursor counts as one of a discarded history.
func (r *run) checkLowerBounds(p *Process) {
	// One partition is always valid.
	cursor, _ := change.NewCursor(r.GetMap().ClusterID, r.Settings.ShardCount, 0, 1, 0)
	cursor.RecordTime(originMs*1000 + r.now.Microseconds())
	call := newCall(wire.FrameChanges)
	call.payload = change.AppendRequest(call.payload, cursor.NewLowerBoundRequest())
	reply, _ := change.ParseReply(r.Wait(r.Send(p, call)).Body) // A refusal has no sections.
	for _, section := range reply.Sections {
		end := section.End
		expected := r.GetMap().FindBranchEpoch(end.OpeningEpoch)
		for _, report := range r.checker.shards[end.Shard].lossReports {
			if report.Epoch <= end.OpeningEpoch {
				expected = max(expected, report.Epoch)
			}
		}
		if section.Failure == nil && end.LossEpoch != expected {
			r.failf("changes", "%v gives the lower bound %+v, expected the loss epoch %d", p, end, expected)
		}
	}
}
