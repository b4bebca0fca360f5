package replica

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const stopSaveInterval = time.Second

// clusterStop is what this process knows of the cluster's permanent stop.
// See journal/decisions/switchover-and-promotion.md.
type clusterStop struct {
	record.Stop
	// refusal is nil until the process has stopped.
	refusal *record.Error
	// isSaved is set once Config.SaveStop has succeeded, and hasSaveFailed once it has failed.
	isSaved, hasSaveFailed bool
}

// StopCluster makes this process refuse every later request, and its owners end their logs. It ignores the stop of
// another cluster, and any after the first.
func (h *Host) StopCluster(stop record.Stop) {
	if h.stop.refusal != nil || stop.ClusterID != h.current.ClusterID || stop.StandbyID == "" {
		return
	}
	h.stop, h.needsReport = clusterStop{Stop: stop, refusal: stop.GetRefusal(), isSaved: h.SaveStop == nil}, true
	h.Logger.Warn("the cluster has stopped permanently for a switchover", "standby_cluster_id", stop.StandbyID)
	h.applyStop()
	// The refusal makes their clients look for the primary.
	h.waits.wakeIf(func(*wait) bool { return true })
	if h.SaveStop != nil {
		h.saveStop(0)
	}
}

// saveStop tries again until the disk or the map has the stop.
func (h *Host) saveStop(delay time.Duration) {
	stop := h.stop.Stop
	h.Executor.Spawn(func(ctx context.Context) func() {
		if delay > 0 && h.Executor.Sleep(ctx, delay) != nil {
			return nil
		}
		err := h.SaveStop(ctx, stop)
		return func() {
			if h.stop.isSaved = err == nil; h.stop.isSaved || h.current.StoppedFor != "" {
				return
			}
			if !h.stop.hasSaveFailed {
				h.Logger.Error("recording the cluster's stop in the cache directory failed; "+
					"a forced switchover waits for that, or for the map", "error", err)
			}
			h.stop.hasSaveFailed = true
			h.saveStop(stopSaveInterval)
		}
	})
}

// GetClusterStop returns the stop that this process knows of, and its reply to clients. That is nil without a stop.
func (h *Host) GetClusterStop() (record.Stop, *record.Error) { return h.stop.Stop, h.stop.refusal }

// adoptMapStop ends AdoptMap.
func (h *Host) adoptMapStop() {
	h.StopCluster(record.Stop{ClusterID: h.current.ClusterID, StandbyID: h.current.StoppedFor})
	if h.stop.refusal != nil {
		h.applyStop()
	}
}

// applyStop ends the owned logs, and releases the checkpoints that have waited for the map.
func (h *Host) applyStop() {
	for _, s := range h.owned {
		if o := s.owner; o != nil {
			o.maybeAppendStop()
			if o.isIndexed() {
				o.store.SetDurable(o.getCheckpointLimit())
			}
		}
	}
}

// noteFollowedEntries lets a follower stop with its owner. The stop entry is the last that an epoch appends.
func (h *Host) noteFollowedEntries(entries []record.Entry) {
	if last := len(entries) - 1; last >= 0 && entries[last].Kind() == record.EntryStop {
		h.StopCluster(entries[last].Stop())
	}
}

// inheritStop looks for the first stop entry in a recovered log. No request's entry follows one.
func (o *owner) inheritStop() {
	var stop record.Stop
	for index := o.log.End().Index; index > o.log.Base().Index; index-- {
		entry := o.log.GetFragment(index-1, index).Entries[0]
		if kind := entry.Kind(); kind == record.EntryWrite || kind == record.EntryRejection {
			break
		} else if kind == record.EntryStop && entry.Stop().ClusterID == o.host.current.ClusterID {
			o.stopIndex, stop = index, entry.Stop()
		}
	}
	o.host.StopCluster(stop)
	o.maybeAppendStop()
}

func (o *owner) maybeAppendStop() {
	if o.host.stop.refusal != nil && o.stopIndex == 0 {
		o.appendEntry(record.EntryStop, o.host.stop.Encode())
		o.stopIndex = o.log.End().Index
		o.host.flusher.flushSoon()
	}
}

// getCheckpointLimit returns the durable point for the store. Tables have no stop entry, so it stays in the log until
// the map tells the next owner instead.
func (o *owner) getCheckpointLimit() record.Position {
	if o.stopIndex != 0 && o.durable.Index >= o.stopIndex && o.host.current.StoppedFor == "" {
		return o.log.GetPosition(o.stopIndex - 1)
	}
	return o.durable
}

// FindFinalIndex implements following.SourceShard. No write follows the stop entry.
func (s changeSource) FindFinalIndex(standbyID string, handover record.Handover) uint64 {
	stop := &s.host.stop
	// A promotion goes on in any case, so it would only lose the entries that a failing disk held back.
	isLasting := s.host.current.StoppedFor == standbyID || handover >= record.HandoverForced && stop.isSaved ||
		handover == record.HandoverPromotion && stop.hasSaveFailed
	if stop.StandbyID != standbyID || !isLasting || s.commitIndex < s.stopIndex {
		return 0
	}
	return s.commitIndex
}
