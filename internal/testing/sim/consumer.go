package sim

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// consumer reads the change stream from current and former owners. It applies any prefix of a reply,
// resumes from the cursor's text, and pauses long enough to fall behind the checkpoints.
type consumer struct {
	*workload
	sinceUs int64
	filter  change.Filter
	// cursor is nil until the cluster exists.
	cursor        *change.Cursor
	progress      []shardProgress
	receivedCount int
	// isCatchingUp ends the pauses and the partial consumption, and directs all requests to the owner of auditedShard.
	isCatchingUp bool
	auditedShard record.ShardID
	// hasExpired is set once the consumer has fallen behind a short retention.
	hasExpired  bool
	lastFailure *record.Error
}

// shardProgress is what a consumer has received of one shard.
type shardProgress struct {
	// last is the last write received. baseIndex is the last index that may precede the cursor's origin.
	last      record.Position
	baseIndex uint64
	timeUs    int64
	lossEpoch record.Epoch
}

// startConsumer starts at the beginning of history, or at the present if isPresent is set.
func (w *workload) startConsumer(isPresent bool) {
	c := &consumer{workload: w, sinceUs: 1, progress: make([]shardProgress, w.Settings.ShardCount)}
	if isPresent {
		c.sinceUs = 0
	}
	c.filter = w.selectFilter()
	w.consumers = append(w.consumers, c)
	c.sendRequest()
}

func (c *consumer) scheduleRequest() {
	delay := c.drawDuration(0, pollInterval/10)
	if !c.isCatchingUp {
		delay = c.drawSkewedDuration(maxFaultDuration / 2)
	}
	c.After(delay, c.sendRequest)
}

func (c *consumer) sendRequest() {
	if c.cursor == nil && c.GetMap().ClusterID != "" {
		// One partition is always valid.
		c.cursor, _ = change.NewCursor(c.GetMap().ClusterID, c.Settings.ShardCount, 0, 1, c.sinceUs)
		c.cursor.Filter = c.filter
	}
	first := record.ShardID(c.random.IntN(c.Settings.ShardCount))
	if c.isCatchingUp {
		first = c.auditedShard
	}
	p := c.GetOwner(first)
	if p == nil || c.isPaused && !c.isCatchingUp {
		c.After(time.Second, c.sendRequest)
		return
	}
	if !c.isCatchingUp && c.drawChance(0.3) {
		p = c.drawOwner(first)
	}
	shards := slices.DeleteFunc(c.listShards(), func(shard record.ShardID) bool {
		return shard == first || c.GetOwner(shard) != p
	})
	request := c.cursor.NewRequest(append([]record.ShardID{first}, shards...))
	request.Wait = pollInterval
	if !c.isCatchingUp {
		request.MaxCount, request.Wait = drawOne(c.random, 1, 5, change.MaxItemCount),
			drawOne(c.random, 0, change.MaxWait)
	}
	if c.cursor.IsPresent && !c.cursor.IsResolved() && (!c.cursor.IsOpening() || c.drawChance(0.5)) {
		request = c.cursor.NewLowerBoundRequest()
		if c.isCatchingUp {
			p = c.GetOwner(request.Positions[0].Shard)
		}
	}
	var sent []arrival
	for _, s := range c.checker.shards {
		sent = append(sent, s.newArrival(c.now))
	}
	call := newCall(wire.FrameChanges)
	call.payload = change.AppendRequest(call.payload, request)
	call = c.Send(p, call)
	call.onDone = func() {
		c.recordFailure(p, call.Failure)
		if call.Failure == nil {
			c.handleReply(p, call.Body, sent)
		}
		c.scheduleRequest()
	}
	c.After(request.Wait+2*time.Second, func() {
		call.onDone = nil
		if !call.IsDone {
			c.scheduleRequest()
		}
	})
}

func (c *consumer) recordFailure(p *Process, failure *record.Error) {
	if failure == nil {
		return
	}
	c.lastFailure = failure
	if code := failure.Code; code == record.CodeCursorExpired && c.mayExpireHistory() {
		c.hasExpired = true
	} else if code == record.CodeCursorExpired && p.Core != nil && c.checker.mayServeWhenDead(p) {
		// This is a stale read, which P2 permits: the cursor can have a timeline that began after the death of p.
		c.Coverage[PathServiceAfterFalseDeath]++
	} else if code == record.CodeCursorExpired || code == record.CodeInvalidArgument ||
		code == record.CodeDataCorrupt && !c.mayReportCorruption() {
		c.failf("changes", "%v replied %v", p, failure)
	}
}

// handleReply takes each shard's state from when the request was sent.
func (c *consumer) handleReply(p *Process, body []byte, sent []arrival) {
	reply, err := change.ParseReply(body)
	if err != nil {
		c.failf("protocol", "%v sent malformed changes: %v", p, err)
		return
	}
	c.cursor.RecordTime(reply.NowUs)
	for index := range reply.Sections {
		section := &reply.Sections[index]
		s, itemCount := c.checker.shards[section.End.Shard], len(section.Items)
		c.recordFailure(p, section.Failure)
		if itemCount > 0 {
			c.checkSection(p, section, sent[s.id])
		}
		if c.sinceUs == 0 && c.cursor.FindPosition(s.id).NextIndex == 0 {
			c.progress[s.id].baseIndex = s.highestIndex
		}
		if !c.isCatchingUp && c.drawChance(0.3) {
			itemCount = c.random.IntN(itemCount + 1)
		}
		c.tracef("consumer %d takes %d of %d changes from %v, from %+v to %+v, state %d, failure %v",
			slices.Index(c.consumers, c), itemCount, len(section.Items),
			p, *c.cursor.FindPosition(s.id), section.End, section.State, section.Failure)
		for _, item := range section.Items[:itemCount] {
			c.checkItem(s, &item)
			if item.LossEpoch == 0 && c.violation == nil && (!p.isDeclared || !c.checker.isDead(p)) {
				c.checkNotErased(s, s.entries[item.Revision], sent[s.id].committed)
			}
		}
		c.cursor.Consume(section, itemCount)
		c.receivedCount += itemCount
	}
	c.cursor, err = change.ParseCursor(c.cursor.String(), c.GetMap().ClusterID, c.Settings.ShardCount)
	if err != nil {
		c.failf("changes", "a cursor does not parse: %v", err)
	}
}

// checkSection requires a confirmed owner, and has_more unless the section has passed what that owner called durable.
func (c *consumer) checkSection(p *Process, section *change.Section, sent arrival) {
	s := c.checker.shards[section.End.Shard]
	c.checker.checkConfirmed(p, s, sent)
	isCurrent := max(s.startedEpoch, 1) == sent.durable.Epoch && c.GetOwner(s.id) == p
	if isCurrent && section.State == change.CaughtUp && section.End.NextIndex <= sent.durable.Index {
		c.failf("changes", "%v says that shard %d has no changes from index %d on, but %v was durable",
			p, s.id, section.End.NextIndex, tracePosition(sent.durable))
	}
}

func (c *consumer) checkItem(s *shardHistory, item *change.Item) {
	progress, entry := &c.progress[s.id], s.entries[item.Revision]
	fail := func(reason string) {
		c.failf("changes", "after %v, shard %d emitted %v with loss epoch %d, %s",
			tracePosition(progress.last), s.id, tracePosition(item.Revision), item.LossEpoch, reason)
	}
	if item.LossEpoch != 0 {
		c.Coverage[PathLossChange]++
		if item.LossEpoch <= progress.lossEpoch ||
			!slices.ContainsFunc(s.lossReports, func(report clustermap.LossReport) bool {
				return report.Epoch == item.LossEpoch && report.LastPosition == item.Revision
			}) {
			fail("which is no new loss report")
		}
		progress.lossEpoch = item.LossEpoch
		return
	}
	c.Coverage[PathChange]++
	commit, isCommitted := s.findCommit(item.Revision, nil)
	switch {
	case entry == nil || entry.Kind() != record.EntryWrite ||
		!haveSameEffect(c.selectOperations(entry.Write()), record.ViewWrite(item.Write)):
		fail("which differs from the log")
	case !c.isSelected(entry.Write()):
		fail("which the filter omits")
	case !isCommitted || !s.isStored(item.Revision):
		fail("which is not durable")
	case !s.contains(entry.previous, progress.last):
		fail("which does not follow it")
	case item.TimeUs < progress.timeUs:
		fail("with an earlier time")
	default:
		c.checker.commit(s, commit)
		c.checkSkipped(s, entry.previous)
		progress.last, progress.timeUs = item.Revision, item.TimeUs
	}
}

func listEffects(operations iter.Seq2[int, record.Operation]) (effects []string) {
	for _, operation := range operations {
		effects = append(effects,
			fmt.Sprintf("%q %q %q %t %d", operation.Collection, operation.Key, operation.Value, operation.Delete,
				operation.ExpiresAtMs))
	}
	slices.Sort(effects)
	return effects
}

// haveSameEffect also requires that actual has no origin, which earlier clients cannot decode.
func haveSameEffect(expected, actual record.Write) bool {
	return !actual.IsResolved &&
		bytes.Equal(expected.Account, actual.Account) && expected.DeleteAccount == actual.DeleteAccount &&
		(expected.DeleteAccount && actual.OperationCount == 0 ||
			!expected.DeleteAccount &&
				slices.Equal(listEffects(expected.Operations()), listEffects(actual.Operations())))
}

// isErased reports whether a later deletion of entry's account satisfies isEffective.
func (s *shardHistory) isErased(entry *logEntry, isEffective func(deletion *logEntry) bool) bool {
	return slices.ContainsFunc(s.accountDeletions, func(deletion *logEntry) bool {
		return bytes.Equal(deletion.write.Account, entry.write.Account) &&
			s.contains(deletion.previous, entry.Position()) && isEffective(deletion)
	})
}

func (c *consumer) checkNotErased(s *shardHistory, entry *logEntry, committed record.Position) {
	if s.isErased(entry, func(deletion *logEntry) bool {
		return !s.isLost(deletion) && s.contains(committed, deletion.Position())
	}) {
		c.failf("changes", "shard %d emitted %v after the deletion of its account was acknowledged",
			s.id, tracePosition(entry.Position()))
	}
}

// checkSkipped requires a committed deletion of its account for each write through end that the consumer has
// not received.
func (c *consumer) checkSkipped(s *shardHistory, end record.Position) {
	progress := &c.progress[s.id]
	for entry := s.entries[end]; entry != nil &&
		entry.Position().Index > max(progress.last.Index, progress.baseIndex); entry = s.entries[entry.previous] {
		if entry.Kind() == record.EntryWrite && c.isSelected(entry.Write()) &&
			!s.isErased(entry, func(deletion *logEntry) bool {
				_, isCommitted := s.findCommit(deletion.Position(), nil)
				return isCommitted
			}) {
			c.failf("changes", "shard %d skipped the write %v of account %s",
				s.id, tracePosition(entry.Position()), entry.write.Account)
		}
	}
}

// waitForIndex fails if the consumer gets no change of any shard for readyTimeout. The load is paused,
// so the other shards' changes, which share the owner's memory, are finite.
func (c *consumer) waitForIndex(shard record.ShardID, index uint64) bool {
	getNextIndex := func() uint64 {
		if c.cursor == nil {
			return 0
		}
		return c.cursor.FindPosition(shard).NextIndex
	}
	for {
		// A cursor passes erased writes without receiving a change.
		previousCount, previousIndex := c.receivedCount, getNextIndex()
		if c.pollUntil(readyTimeout, func() bool { return c.hasExpired || getNextIndex() > index }) {
			return true
		}
		if c.receivedCount == previousCount && getNextIndex() <= previousIndex {
			return false
		}
	}
}

// auditChanges requires that every consumer receives all that is committed now.
func (w *workload) auditChanges() {
	for _, s := range w.checker.shards {
		end := s.committed
		for _, c := range w.consumers {
			c.isCatchingUp, c.auditedShard = true, s.id
		}
		for _, c := range w.consumers {
			if !c.waitForIndex(s.id, end.Index) {
				w.failf("changes", "a consumer made no progress for %v before %v of shard %d; its last failure is %v",
					readyTimeout, tracePosition(end), s.id, c.lastFailure)
				return
			}
			if c.hasExpired {
				continue
			}
			c.checkSkipped(s, end)
			if !s.contains(s.committed, c.progress[s.id].last) {
				w.failf("changes", "shard %d emitted %v, which was lost later",
					s.id, tracePosition(c.progress[s.id].last))
			}
			for _, report := range s.lossReports {
				progress := &c.progress[s.id]
				if report.Epoch > progress.lossEpoch && report.Epoch <= end.Epoch &&
					report.LastPosition.Index > progress.baseIndex {
					w.failf("changes", "shard %d did not emit the loss report of epoch %d", s.id, report.Epoch)
				}
			}
		}
	}
}
