package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func configureQuickCollection(s *Settings, random *rand.Rand) {
	configureEarlyCheckpoint(s, random)
	s.OutlivesDeclarations, s.Storage.IdleDelay, s.TrimInterval = true, time.Second, time.Second
}

func getStreamPrefix(p *Process) string { return logstream.KeyPrefix + p.Incarnation.String() + "/" }

// collectStreamDuringRecovery lets a pair that is falsely declared dead go on, while a recovery holds an old listing or
// bound of the owner's stream. The owner collects the slot that the seal then takes, and flushes a write beyond it.
func (s faultSequence) collectStreamDuringRecovery() {
	pair := s.getReplicas()[:2]
	owner, prefix := pair[0], getStreamPrefix(pair[0])
	isStreamRead := func(request *BucketRequest) bool {
		return request.Process != owner && strings.HasPrefix(request.Key, prefix)
	}
	blocksCheckpoints := false
	defer s.dropRequests(func(request *BucketRequest) bool {
		_, isManifest := manifest.ParseObjectKey(request.Key)
		if slices.Contains(pair, request.Process) {
			return isMapKey(request.Key) && request.Priority == bucket.PriorityMap || isManifest && blocksCheckpoints
		}
		// The controller seals streams too, which would hide the recovery's own steps.
		return isStreamRead(request) &&
			(request.Process != s.GetOwner(0) || request.Priority != bucket.PriorityRecovery)
	})()
	heldMethod := drawOne(s.random, MethodList, MethodGet, MethodGet)
	reads := s.applyToRequests(HoldReply, func(request *BucketRequest) bool {
		return isStreamRead(request) && request.Method == heldMethod &&
			(heldMethod == MethodList || logstream.IsBoundKey(request.Key))
	})
	s.Isolate(owner.Node, pair[1].Node)
	for _, p := range pair {
		s.DeclareDead(p, FailoverDeadline)
	}
	if s.waitForState(clustermap.Dead, pair...) &&
		s.RunUntil(sequenceTimeout, func() bool { return reads.CountHeld() > 0 }) {
		revision := s.Wait(s.Send(owner, s.NewPut(s.getAccount(), "checkpointed", "value"))).GetRevision()
		s.pollUntil(sequenceTimeout, func() bool {
			return !revision.IsAfter(s.GetCheckpoint(0)) && len(s.ListKeys(prefix+"log/")) == 0
		})
		blocksCheckpoints = true
		s.Wait(s.Send(owner, s.NewPut(s.getAccount(), "flushed", "value")))
		s.RunFor(2 * flushInterval)
	}
	for _, p := range pair {
		p.CrashSilently()
	}
	reads.Remove()
	reads.Release()
	s.RequireWritable()
	s.Execute(s.NewGet(s.getAccount(), "flushed"))
}
