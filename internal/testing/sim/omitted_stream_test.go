package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// createOmittedStream returns a stopped cluster whose map omits the process that has flushed erasedValue.
func createOmittedStream(t *testing.T) (_ *scenario, omitted *Process) {
	t.Helper()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	s.rollBackMapAndCopies(func() {
		s.restartFromBucket()
		s.put("key", erasedValue)
		omitted = s.GetOwner(0)
		s.RunFor(logstream.FlushDeadline)
		s.crashAllNodes()
	})
	// The loss of the missing epochs is the subject of other tests.
	for position, entry := range s.checker.shards[0].entries {
		entry.isLossPermitted = position.Epoch > s.GetMap().Shards[0].LastActive().Epoch
	}
	s.Settings.Storage = newErasureSettings().Storage
	return s, omitted
}

func TestErasureCoversStreamThatRolledBackMapOmits(t *testing.T) {
	// A plain copy of a live bucket can lack the registrations.
	for name, isRegistered := range map[string]bool{"rollback": true, "no registration": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createOmittedStream(t)
			for _, key := range s.ListKeys(clustermap.RegistrationKeyPrefix) {
				if !isRegistered {
					s.bucket.remove(key)
				}
			}
			s.restartFromBucket()
			s.waitUntilErased(s.deleteAccount())
			s.require(!s.isValueStored(), "no object with the value")
			s.require(len(s.GetMap().LossReports) == 1, "one loss report, but got %v", s.GetMap().LossReports)
			s.audit()
		})
	}
}

func TestOmittedStreamWithoutLossReportStaysAndBlocksErasure(t *testing.T) {
	t.Parallel()
	s, omitted := createOmittedStream(t)
	// The check of a cold start misses a stream that it cannot read.
	reads := s.matchRequests(Drop, func(request *BucketRequest) bool {
		return request.Method == MethodGet && strings.HasPrefix(request.Key, getStreamPrefix(omitted))
	})
	s.restartFromBucket()
	isErased := s.deleteAccount()
	reads.Remove()
	s.RunFor(2 * stepTimeout)
	s.require(len(s.GetMap().LossReports) == 0, "no loss report, but got %v", s.GetMap().LossReports)
	s.require(s.isValueStored(), "the only copy of the unreported write")
	var err error
	if !isErased() {
		err = errors.New("the erasure is still pending")
	}
	knownbug.ExpectFailure(t, "omitted-stream-keeps-erased-bytes", "still pending", err)
	s.require(slices.ContainsFunc(s.GetStatus().Failures, func(failure status.NodeFailure) bool {
		return strings.Contains(failure.Message, getStreamPrefix(omitted))
	}), "status to name the stream")
	for _, key := range s.ListKeys(getStreamPrefix(omitted)) {
		s.bucket.remove(key)
	}
	s.waitUntilErased(isErased)
	s.RunFor(stepTimeout)
	s.require(len(s.GetStatus().Failures) == 0, "no failure after the deletion of the stream")
}
