package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// An owner loses both followers of several shards, and fails soon after, on a network with long round trips.
func TestSoleSurvivorsLogsAreCopiedBeforeItFails(t *testing.T) {
	const transferBytes, entriesPerTransfer, transfersPerShard, roundTrip = 4 << 10, 8, 24, 40 * time.Millisecond
	settings := newInSyncScenarioSettings()
	// Five nodes on one feed leave the same two new followers for every shard.
	settings.NodeCount, settings.InitialNodeCount, settings.RackCount, settings.FeedCount = 5, 5, 5, 1
	settings.ShardCount, settings.NetworkDelay = 96, roundTrip
	settings.Limits.TransferBytes, settings.Limits.MaxResendBytes = transferBytes, transferBytes/2
	runScenario(t, settings, func(s *scenario) {
		shards := slices.DeleteFunc(s.listShards(), func(shard record.ShardID) bool {
			followers := s.GetFollowers(shard)
			return s.GetOwner(shard) != s.owner || !slices.Contains(followers, s.first) ||
				!slices.Contains(followers, s.second)
		})
		s.require(len(shards) > 1, "several shards with the same roles, but got %v", shards)
		for _, shard := range shards {
			var call *Call
			for index := range transfersPerShard * entriesPerTransfer {
				call = s.Send(s.owner, s.NewPut(s.FindAccount(shard, 0), strconv.Itoa(index),
					strings.Repeat("v", transferBytes/entriesPerTransfer*3/4)))
			}
			s.require(s.Wait(call).IsOK(), "a write to shard %d to succeed, but got %v", shard, call.Failure)
		}
		s.RunFor(logstream.FlushDeadline)
		isCopied := map[record.ShardID]bool{}
		s.InterceptFrames(func(frame *Frame) Action {
			if frame.Type == wire.FrameBackfillReply && len(frame.Fragment.Entries) > 0 &&
				frame.Fragment.Previous.Index == 0 && slices.Contains(shards, frame.Shard) {
				isCopied[frame.Shard] = true
			}
			return Pass
		})
		s.first.Crash()
		s.second.Crash()
		s.waitForEpochStart(2)
		startedAt := s.Now()
		s.waitUntil("a copy of each log", func() bool { return len(isCopied) == len(shards) })
		// Two followers that fetch different shards need half of this, and some round trips to start.
		elapsed, limit := s.Now()-startedAt, time.Duration(len(shards))*transfersPerShard*roundTrip
		s.t.Logf("%d logs were copied in %v", len(shards), elapsed)
		s.require(elapsed < limit, "the copies within %v", limit)

		s.RunFor(2 * roundTrip)
		downloads := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Priority == bucket.PriorityRecovery &&
				strings.HasPrefix(request.Key, getStreamPrefix(s.owner)+"log/")
		})
		s.owner.CrashSilently()
		s.requireWritable(shards, FailoverDeadline)
		s.require(!downloads.hasMatched(), "takeovers from memory, but got %d requests for the owner's stream",
			downloads.matchCount)
	})
}
