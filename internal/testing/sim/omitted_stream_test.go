package sim

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestErasureCoversStreamThatRolledBackMapOmits(t *testing.T) {
	t.Parallel()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	s.rollBackMapAndCopies(func() {
		s.restartFromBucket()
		s.put("key", erasedValue)
		s.RunFor(logstream.FlushDeadline)
		s.crashAllNodes()
	})
	// The loss of the missing epochs is the subject of other tests.
	for position, entry := range s.checker.shards[0].entries {
		entry.isLossPermitted = position.Epoch > s.GetMap().Shards[0].LastActive().Epoch
	}
	s.Settings.Storage = newErasureSettings().Storage
	s.restartFromBucket()
	s.waitUntilErased(s.deleteAccount())
	var err error
	if s.isValueStored() {
		err = errors.New("the bucket has the value after its reported erasure")
	}
	knownbug.ExpectFailure(t, "omitted-stream-keeps-erased-bytes", "after its reported erasure", err)
}
