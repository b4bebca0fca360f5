package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestColdStartOnEarlierCopyExceedsRapidEpochs(t *testing.T) {
	copiedAt := clustermap.EpochOrigin.Add(time.Hour)
	startOnCopy := func(elapsed time.Duration) record.Epoch {
		u := &update{clusterTimeMs: copiedAt.Add(elapsed).UnixMilli(), next: &clustermap.Map{
			ClusterVersion: clusterversion.Newest, EpochTimeMs: copiedAt.UnixMilli(),
			Shards: []clustermap.Shard{newShard(processes{1, 2, 3})},
		}}
		return u.getMinEpoch(&u.next.Shards[0])
	}
	const moveCount = 30
	var err error
	if discarded, epoch := startOnCopy(time.Second)+moveCount, startOnCopy(11*time.Second); epoch <= discarded {
		err = fmt.Errorf("epoch %d is not above %d", epoch, discarded)
	}
	knownbug.ExpectFailure(t, "bucket-copy-with-wrong-clocks", "is not above", err)
}
