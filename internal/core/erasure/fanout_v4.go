package erasure

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Cluster version 4 has no watermarks, so a client asks every member that is up, and each answers for itself.
// The clients of that release do so at any version.
type fanOut struct {
	// sharedListing is that of this process's stream.
	sharedListing
	// membersVersion is the version of the map since which its members are known to be unchanged.
	membersVersion uint64
	// admissionVersion is that of the first adopted map that has this process, or 0.
	admissionVersion uint64
	// watermarksVersion is that of the first adopted map with cluster version 5, or 0.
	watermarksVersion uint64
}

func (f *fanOut) observeMap(previous, next *clustermap.Map, self clustermap.Incarnation) {
	if f.admissionVersion == 0 && next.FindMember(self) != nil {
		f.admissionVersion = next.Version
	}
	if f.watermarksVersion == 0 && next.ClusterVersion >= clusterversion.V5 {
		f.watermarksVersion = next.Version
	}
	if previous == nil || next.Version != previous.Version+1 || !slices.Equal(previous.Members, next.Members) {
		f.membersVersion = next.Version
	}
}

// canAnswerAsOwner requires that the client asks exactly the members for which the owner does not answer.
func (c *Checker) canAnswerAsOwner(routesVersion uint64) bool {
	return routesVersion <= c.current.Version &&
		(c.current.ClusterVersion >= clusterversion.V5 || routesVersion >= c.fanOut.membersVersion)
}

// answerForSelf serves a client that also asks the owner.
func (c *Checker) answerForSelf(q *query, routesVersion uint64) {
	switch {
	case c.fanOut.watermarksVersion != 0 && routesVersion >= c.fanOut.watermarksVersion:
		// An owner that accepts these routes checks this process's watermark.
		q.reply(record.ErasedFromStream)
	case c.Stream.HoldsEntries(q.shard, q.deletion):
		q.reply(record.ErasurePending)
	default:
		c.purgeCache(q, c.enqueueOwnListing)
	}
}

// enqueueOwnListing finds what the stream's writer does not know, and an owner of the earlier release does not
// check: the controller's relocated logs and stored answers.
func (c *Checker) enqueueOwnListing(q *query) { c.fanOut.enqueue(q, c.startOwnListing) }

func (c *Checker) startOwnListing() {
	f, stream := &c.fanOut, logstream.Stream{Client: c.Bucket, ID: c.Self}
	queryCount := len(f.queries)
	c.Executor.Spawn(func(ctx context.Context) func() {
		inventory, err := stream.StreamInventory(ctx)
		var answers recovery.StoredAnswers
		if err == nil && len(inventory.UpWithAnswers) > 0 {
			answers, err = recovery.LoadAnswers(ctx, stream.Client, stream.ID)
		}
		return func() {
			f.finish(queryCount, err, func(q *query) {
				if inventory.HoldsRelocatedLog(q.shard, q.deletion) || answers.HoldsEntries(q.shard, q.deletion) {
					q.reply(record.ErasurePending)
				} else {
					q.reply(record.ErasedFromStream)
				}
			}, c.startOwnListing)
		}
	})
}
