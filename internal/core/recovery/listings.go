package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
)

// A LIST is as slow as a PUT. The likely next owners of a shard that waits for silent replicas therefore list their
// streams at once, so that only the seals remain if a restart proves them dead.
// See journal/slow-puts-three-restarts.md.

// maxListingAge spans a restart. A process that is silent for longer may have flushed meanwhile, and each segment
// that a listing lacks costs a PUT.
const maxListingAge = 10 * time.Second

// maxJoinerListingCount keeps the LISTs of a cold start from growing with the square of the node count.
const maxJoinerListingCount = 16

// earlyListing is the one listing of a stream whose process is down, or is dead while its shard waits for another.
type earlyListing struct {
	startedAt time.Duration
	// isTaken is set once a seal has used the listing.
	isRunning, isTaken bool
	// result is nil after an error.
	result *logstream.Listing
}

// IsWaiting reports whether the members that are up or dead in current may be too few to recover shard.
func IsWaiting(current *clustermap.Map, shard *clustermap.Shard) bool {
	getStatus := func(process clustermap.Incarnation, _ record.Epoch) quorum.Status {
		return quorum.ExpectStatus(current.GetState(process))
	}
	return slices.ContainsFunc(shard.Unsuperseded(), func(config clustermap.Config) bool {
		return config.IsActive && quorum.Assess(&config, getStatus) == quorum.Insufficient
	})
}

// updateListings follows the map after previous, which may be nil.
func (m *Manager) updateListings(previous *clustermap.Map) {
	current := m.current
	maps.DeleteFunc(m.listings, func(process clustermap.Incarnation, _ *earlyListing) bool {
		return current.FindMember(process) == nil || current.GetState(process) == clustermap.Up
	})
	downCount := 0
	for index := range current.Members {
		switch member := &current.Members[index]; {
		case member.State == clustermap.Down:
			downCount++
		case previous != nil && previous.GetState(member.Incarnation) == clustermap.Down:
			m.MaybeRenewListing(member.Incarnation)
		}
	}
	if downCount == 0 {
		return
	}
	// A process that joins, or has just joined, owns little, so the controller can give it any shard.
	listsAll := cmp.Or(previous, current).FindMember(m.config.Self) == nil && downCount <= maxJoinerListingCount
	for id := range record.ShardID(len(current.Shards)) {
		shard := &current.Shards[id]
		isLikelyOwner := listsAll || shard.Current().HasReplica(m.config.Self) ||
			current.Target.GetOwnerID(id) == m.config.NodeID
		// The joins of nodes that restart together can begin a further epoch, which cancels a recovery's own listing.
		if !isLikelyOwner || shard.Current().IsActive && !IsWaiting(current, shard) {
			continue
		}
		// A recovery also reads the streams of superseded epochs that no checkpoint covers.
		for _, config := range shard.Configs {
			for _, process := range config.Replicas {
				m.maybeListEarly(process)
			}
		}
	}
}

func (m *Manager) maybeListEarly(process clustermap.Incarnation) {
	if process == 0 || m.current.GetState(process) == clustermap.Up || m.listings[process] != nil {
		return
	}
	listing := &earlyListing{startedAt: m.config.Executor.Now(), isRunning: true}
	m.listings[process] = listing
	stream := logstream.Stream{Client: m.config.Bucket.WithMaxAttempts(1), ID: process}
	m.config.Executor.Spawn(func(ctx context.Context) func() {
		// After an error, the read that seals lists the stream itself, and reports any damage.
		result, _ := stream.List(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		return func() { listing.isRunning, listing.result = false, result }
	})
}

// MaybeRenewListing follows the death of process, or a restart that will prove it, which can come long after its
// early listing.
func (m *Manager) MaybeRenewListing(process clustermap.Incarnation) {
	if m.listings[process] != nil && m.findRecentListing(process) == nil {
		delete(m.listings, process)
		m.maybeListEarly(process)
	}
}

// maybeListBesideSurvivor gives a preview to an owner that did not expect the shard, because placement may choose any
// node once a replica of config survives. The seal uses the same listing. A cold start has no survivor, and so saves
// the GETs of the previews.
func (m *Manager) maybeListBesideSurvivor(config *clustermap.Config, process clustermap.Incarnation) {
	if slices.ContainsFunc(config.Replicas[:], func(replica clustermap.Incarnation) bool {
		return replica != 0 && m.current.GetState(replica) == clustermap.Up
	}) {
		m.maybeListEarly(process)
	}
}

func (m *Manager) findRecentListing(process clustermap.Incarnation) *earlyListing {
	if listing := m.listings[process]; listing != nil && m.config.Executor.Now()-listing.startedAt < maxListingAge {
		return listing
	}
	return nil
}

func (m *Manager) isAwaitingListing(read *streamRead) bool {
	listing := m.findRecentListing(read.stream)
	return listing != nil && listing.isRunning && (read.isPreview || m.shouldSeal(read))
}

// takeListing leaves the listing to the seal if the read is a preview.
func (m *Manager) takeListing(read *streamRead) (result *logstream.Listing) {
	if listing := m.findRecentListing(read.stream); listing != nil && (read.isPreview || !listing.isTaken) {
		result, listing.isTaken = listing.result, listing.isTaken || !read.isPreview
	}
	return result
}

// maybeReuseListing spares a pass for entries its LIST if the recovery has chosen its end before the stream's preview.
func (m *Manager) maybeReuseListing(read *streamRead) *logstream.Listing {
	listing, readers := m.findRecentListing(read.stream), read.listCurrentReaders()
	needsListing := func(reader streamReader) bool { return !reader.recovery.mayPreview(read.stream) }
	if listing == nil || listing.result == nil || slices.ContainsFunc(readers, needsListing) {
		return nil
	}
	for _, reader := range readers {
		reader.recovery.assembly.hasEarlyListing = true
	}
	return listing.result
}

// maybeCheckEmptiness lists the tables of a shard without a manifest while the stream of process is sealed, instead
// of afterwards. It takes one more GET, which a cold start, having no early listing, does not spend on every shard.
// An attempt that rests on a preview assumes that the log covers the tables that the listing finds.
func (r *Recovery) maybeCheckEmptiness(process clustermap.Incarnation) {
	if r.isEmptinessRequested || r.isReadingManifest || r.manager.findRecentListing(process) == nil {
		return
	}
	r.isEmptinessRequested, r.isCheckingEmptiness = true, true
	config, current, shard := &r.manager.config, r.attempt, r.header.Shard
	config.Executor.Spawn(func(ctx context.Context) func() {
		ctx = bucket.WithPriority(ctx, bucket.PriorityRecovery)
		orphans, hasManifest := integrity.ListOrphans(ctx, config.Bucket, shard)
		return func() {
			switch {
			case r.attempt != current:
			case r.assumesEmptiness && !orphans.AreCoveredBy(r.assumedLogEnd) && !hasManifest:
				r.discardPreviews()
			default:
				r.isCheckingEmptiness, r.orphans = false, orphans
				r.Advance()
			}
		}
	})
}
