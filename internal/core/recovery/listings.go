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
// See journal/bugs/slow-puts-three-restarts.md.

// maxListingAge spans a restart. A process that is silent for longer may have flushed meanwhile, and each segment
// that a listing lacks costs a PUT. A restart renews the listings that could expire before its recoveries use them.
const maxListingAge, listingRenewalAge = 15 * time.Second, 5 * time.Second

// A listing is a LIST and a GET. Under minSlowListingDuration, a recovery has time to take all its steps in sequence.
const minSlowListingDuration = 1500 * time.Millisecond

// maxJoinerListingCount keeps the LISTs of a cold start from growing with the square of the node count.
const maxJoinerListingCount = 16

// earlyListing is the one listing of a stream that the recovery of a waiting shard will read.
type earlyListing struct {
	startedAt, duration time.Duration
	// isTaken is set once a seal has used the listing.
	isRunning, isTaken bool
	// result is nil after an error.
	result *logstream.Listing
}

type listingTable map[clustermap.Incarnation]*earlyListing

func (t listingTable) findRecent(process clustermap.Incarnation, now, maxAge time.Duration) *earlyListing {
	if listing := t[process]; listing != nil && now-listing.startedAt < maxAge {
		return listing
	}
	return nil
}

// IsWaiting reports whether the members that are up or dead in current may be too few to recover shard.
func IsWaiting(current *clustermap.Map, shard *clustermap.Shard) bool {
	return expectsCoverage(current, shard, quorum.Insufficient)
}

// MayLose reports whether the deaths in current can make the recovery of shard need a loss report.
func MayLose(current *clustermap.Map, shard *clustermap.Shard) bool {
	return expectsCoverage(current, shard, quorum.Lossy)
}

func expectsCoverage(current *clustermap.Map, shard *clustermap.Shard, coverage quorum.Coverage) bool {
	getStatus := func(process clustermap.Incarnation, _ record.Epoch) quorum.Status {
		return quorum.ExpectStatus(current.GetState(process))
	}
	return slices.ContainsFunc(shard.ListUnsuperseded(), func(config clustermap.Config) bool {
		return config.IsActive && quorum.Assess(&config, getStatus) == coverage
	})
}

// updateListings follows the map after previous, which may be nil.
func (m *Manager) updateListings(previous *clustermap.Map) {
	current := m.current
	maps.DeleteFunc(m.listings, func(process clustermap.Incarnation, _ *earlyListing) bool {
		return current.FindMember(process) == nil || current.GetState(process) == clustermap.Up
	})
	maps.DeleteFunc(m.prefixListings, func(process clustermap.Incarnation, _ *earlyListing) bool {
		return m.findPrefixListing(process) == nil
	})
	for index := range current.Members {
		process := current.Members[index].Incarnation
		if m.listings[process] != nil && current.GetState(process) == clustermap.Dead &&
			previous.GetState(process) == clustermap.Down {
			m.maybeList(m.listings, process, maxListingAge)
		}
	}
	m.listWaitingShards(cmp.Or(previous, current).FindMember(m.config.Self) == nil, maxListingAge)
}

// HandleRestart follows a restart that will prove the death of process, which can come long after its early listing.
func (m *Manager) HandleRestart(process clustermap.Incarnation) {
	if m.listings[process] != nil {
		m.listWaitingShards(m.current.FindMember(m.config.Self) == nil, listingRenewalAge)
	}
}

// listWaitingShards lists the streams of the shards that this process is likely to recover, unless it has a listing of
// under maxAge. A process that joins, or has just joined, owns little, so the controller can give it any shard.
func (m *Manager) listWaitingShards(isJoining bool, maxAge time.Duration) {
	current, downCount := m.current, 0
	for index := range current.Members {
		if current.Members[index].State == clustermap.Down {
			downCount++
		}
	}
	if downCount == 0 {
		return
	}
	for id := range record.ShardID(len(current.Shards)) {
		shard := &current.Shards[id]
		isLikelyOwner := isJoining && downCount <= maxJoinerListingCount ||
			shard.Current().HasParticipant(m.config.Self) || current.Target.GetOwnerID(id) == m.config.NodeID
		// The joins of nodes that restart together can begin a further epoch, which cancels a recovery's own listing.
		if !isLikelyOwner || shard.Current().IsActive && !IsWaiting(current, shard) {
			continue
		}
		// A recovery also reads the streams of superseded epochs that no checkpoint covers.
		for _, config := range shard.Configs {
			for _, process := range config.Replicas {
				if process != 0 && current.GetState(process) != clustermap.Up {
					m.maybeList(m.listings, process, maxAge)
				}
			}
			if current.GetState(config.Owner()) == clustermap.Up && config.Epoch < shard.DurableEpoch &&
				IsWaiting(current, shard) {
				m.maybeList(m.prefixListings, config.Owner(), maxAge)
			}
		}
	}
}

// HandleSuspectedOwner is for a follower that would need the stream of owner to take over. The LIST then overlaps the
// update of the map.
func (m *Manager) HandleSuspectedOwner(owner clustermap.Incarnation) {
	m.maybeList(m.prefixListings, owner, listingRenewalAge)
}

// maybeList lists the stream of process, unless listings has one of under maxAge.
func (m *Manager) maybeList(listings listingTable, process clustermap.Incarnation, maxAge time.Duration) {
	now := m.config.Executor.Now()
	if listings.findRecent(process, now, maxAge) != nil {
		return
	}
	listing := &earlyListing{startedAt: now, isRunning: true}
	listings[process] = listing
	stream := logstream.Stream{Client: m.config.Bucket.WithMaxAttempts(1), ID: process}
	m.config.Executor.Spawn(func(ctx context.Context) func() {
		// After an error, the read that seals lists the stream itself, and reports any damage.
		result, _ := stream.List(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		return func() {
			listing.isRunning, listing.result, listing.duration = false, result, m.config.Executor.Now()-now
		}
	})
}

// maybeListConcurrentlyWithSurvivor gives a preview to an owner that did not expect the shard, because placement may
// choose any node once a participant of config survives. The seal uses the same listing. A cold start has no survivor,
// and so saves the GETs of the previews.
func (m *Manager) maybeListConcurrentlyWithSurvivor(config *clustermap.Config, process clustermap.Incarnation) {
	participants := config.Participants()
	if slices.ContainsFunc(participants[:], func(participant clustermap.Incarnation) bool {
		return participant != 0 && m.current.GetState(participant) == clustermap.Up
	}) {
		m.maybeList(m.listings, process, maxListingAge)
	}
}

func (m *Manager) findRecentListing(process clustermap.Incarnation) *earlyListing {
	return m.listings.findRecent(process, m.config.Executor.Now(), maxListingAge)
}

func (m *Manager) findPrefixListing(process clustermap.Incarnation) *earlyListing {
	return m.prefixListings.findRecent(process, m.config.Executor.Now(), maxListingAge)
}

func (m *Manager) isAwaitingListing(read *streamRead) bool {
	listing := m.findRecentListing(read.stream)
	if listing == nil && !read.isEndOnly {
		listing = m.findPrefixListing(read.stream)
		return listing != nil && listing.isRunning
	}
	return listing != nil && listing.isRunning && (read.isPreview || m.shouldSeal(read))
}

// takeListing leaves the listing to the seal if the read is a preview.
func (m *Manager) takeListing(read *streamRead) (result *logstream.Listing) {
	if listing := m.findRecentListing(read.stream); listing != nil && (read.isPreview || !listing.isTaken) {
		result, listing.isTaken = listing.result, listing.isTaken || !read.isPreview
	}
	return result
}

// maybeReuseListing spares a pass for entries its LIST. The recoveries have chosen their ends, so an outdated listing
// can only leave an entry missing.
func (m *Manager) maybeReuseListing(read *streamRead) *logstream.Listing {
	listing, readers := m.findRecentListing(read.stream), read.listCurrentReaders()
	if listing == nil || listing.result == nil {
		listing, read.request.IgnoresLaterSegments = m.findPrefixListing(read.stream), true
	}
	needsListing := func(reader streamReader) bool { return reader.recovery.hasFailedPreview }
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

// hasSlowListing reports whether the early listing of a dead replica's stream has taken minSlowListingDuration.
func (r *Recovery) hasSlowListing() bool {
	return slices.ContainsFunc(r.deadStreams, func(stream deadStream) bool {
		listing := r.manager.findRecentListing(stream.process)
		return listing != nil && listing.duration >= minSlowListingDuration
	})
}
