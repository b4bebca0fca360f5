package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

func TestScenarioOverdueWriteIsFlushedWhileGetsHang(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		const value = "overdue value"
		flushes := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return isSegmentPut(request) && bytes.Contains(request.Data, []byte(value))
		})
		s.put("key", value)
		for _, p := range s.processes {
			p.Pause()
		}
		s.RunFor(guarantee.FlushDeadline + time.Second)
		s.require(!flushes.hasMatched(), "no flush before the resume")
		gets := s.injectBucketFault(bucketFault{MethodGet, Hang, 8 * time.Second}, s.processes...)
		for _, p := range s.processes {
			p.Resume()
		}
		s.require(s.RunUntil(guarantee.FlushDeadline, flushes.hasMatched), "a flush within the deadline")
		gets.Remove()
	})
}
