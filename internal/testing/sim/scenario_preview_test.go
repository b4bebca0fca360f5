package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestScenarioSegmentAfterPreviewIsRecovered(t *testing.T) {
	t.Parallel()
	for _, restartsNewOwner := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsNewOwner=", restartsNewOwner), func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				sequence := faultSequence{&run{Cluster: s.Cluster}}
				writes := sequence.outdatePreview(restartsNewOwner)
				s.require(len(writes) == 2 && writes[0].IsOK() && writes[1].IsOK(), "a loss report after two writes")
				for _, key := range []string{"late", "hedged"} {
					s.requireValue(s.Execute(s.NewGet(sequence.getAccount(), key)), "value")
				}
			})
		})
	}
}

func TestScenarioPreviewAwaitsListingOfTables(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.require((&run{Cluster: s.Cluster}).delayTableListing(), "a loss report during the listing")
	})
}

// The requests of an outage fail one after another for seconds after its end.
func TestScenarioHungPollRepeatsNoStreamCheck(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		s.RunFor(FailoverDeadline)
		frozen := s.freezeMap()
		s.isolate(s.second)
		isPoll := func(request *BucketRequest) bool {
			return request.Process == s.second && request.Key == clustermap.Key && request.Method == MethodGet
		}
		hung := s.matchRequests(Hang, isPoll)
		s.waitUntil("two hung polls", func() bool { return hung.matchCount == 2 })
		hung.Remove()
		failed := s.matchRequests(Drop, isPoll)
		s.waitUntil("a failed poll", failed.hasMatched)
		failed.Remove()
		s.RunFor(FailoverDeadline)
		checks := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Process == s.second && request.Method == MethodList && request.Key == "streams/"
		})
		hung.Release()
		s.RunFor(2 * time.Second)
		s.require(!checks.hasMatched(), "no further listing of the streams")
		frozen.Remove()
	})
}
