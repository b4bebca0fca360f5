package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// A table list has users' keys, so a late PUT of one could undo an erasure. While the bucket denies it, commits go on
// without a list.
func TestScenarioTableListPutExpiresAndMayFail(t *testing.T) {
	settings := newCheckpointSettings()
	settings.Storage.MinListedTableCount = 2
	runScenario(t, settings, func(s *scenario) {
		isDenied, deniedCount := true, 0
		s.bucket.deniesPut = func(put sentPut) bool {
			if id, _ := table.ParseObjectKey(put.Key); !id.IsList() {
				return false
			}
			if put.expiryMs == 0 {
				t.Errorf("the PUT of %s has no expiry", put.Key)
			}
			deniedCount++
			return isDenied
		}
		writeRounds := func() {
			for index := range 3 {
				revision := s.put(fmt.Sprint("key", index), "value")
				s.waitUntil("a checkpoint", func() bool { return s.GetCheckpoint(0) == revision })
				s.RunFor(time.Second)
			}
		}
		writeRounds()
		s.require(deniedCount > 0 && s.Coverage[PathTableList] == 0, "only denied table lists")
		isDenied = false
		writeRounds()
		s.require(s.Coverage[PathTableList] > 0, "a table list")
		s.restartFromBucket()
	})
}
