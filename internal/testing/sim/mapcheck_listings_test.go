package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestFailoverAfterPauseOutlastsFailingListings(t *testing.T) {
	runScenario(t, NewSettings(5), func(s *scenario) {
		processes := s.listUpProcesses()
		rule := s.InterceptRequests(func(request *BucketRequest) Action {
			if request.Method == MethodList {
				return Drop
			}
			return Pass
		})
		for _, p := range processes {
			p.Pause()
		}
		s.RunFor(7 * time.Second)
		for _, p := range processes {
			p.Resume()
		}
		s.RunFor(7 * time.Second)
		s.owner.Crash()
		s.RunFor(FailoverDeadline)
		var err error
		if s.GetOwner(0) == s.owner {
			err = errors.New("the shard has no new owner")
		}
		knownbug.ExpectFailure(t, "lost-map-versions-go-unnoticed", "no new owner", err)
		rule.Remove()
		s.RequireWritable()
	})
}
