package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func isGetOfTable(request *BucketRequest) bool {
	return request.Method == MethodGet && strings.Contains(request.Key, "/tables/")
}

func TestLargeConditionalWriteLeavesRoomForOtherAccounts(t *testing.T) {
	settings := newCheckpointSettings()
	settings.Limits.RequestBytes = 20_000
	runScenario(t, settings, func(s *scenario) {
		s.require(s.Execute(s.NewPut("light", "initial", "value")).IsOK(), "the write to succeed")
		s.RunFor(stepTimeout)
		held := s.matchRequests(Hold, isGetOfTable)
		create := func(account string, valueBytes int) *Call {
			defer s.RunFor(10 * time.Millisecond)
			return s.Send(s.owner, s.NewWrite(record.WriteHeader{Account: []byte(account)}, record.Operation{
				Collection: []byte("c0"), Key: []byte("initial"), Value: make([]byte, valueBytes), IfAbsent: true,
			}))
		}
		create(scenarioAccount, 15_000)
		if failure := create("light", 1).Failure; failure != nil {
			s.t.Errorf("the light account's write failed: %v", failure)
		}
		s.require(create(scenarioAccount, 1).Failure != nil, "a refusal of the heavy account")
		held.removeAndRelease()
	})
}

func TestErasureCheckDoesNotReadLaterValues(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		isErased := s.deleteAccount()
		s.waitUntilErased(isErased)
		value, random := make([]byte, 1<<19), rand.NewChaCha8([32]byte{})
		countGets := func(recordCount int) int {
			for index := range recordCount {
				_, _ = random.Read(value)
				s.put(fmt.Sprint("key", index), string(value))
			}
			s.RunFor(stepTimeout)
			gets := s.matchRequests(Pass, isGetOfTable)
			s.require(isErased(), "the erasure to stay confirmed")
			return gets.matchCount
		}
		s.RunFor(stepTimeout)
		if small, large := countGets(1), countGets(24); large > 2*small {
			s.t.Errorf("the check grew from %d to %d GETs", small, large)
		}
	})
}
