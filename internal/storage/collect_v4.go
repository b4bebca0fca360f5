package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// settlingTimeV4 covers a PUT of the previous release, which S3 accepts for 15 minutes after its signature.
const settlingTimeV4 = 20 * time.Minute

func (s *Shard) expectLateTablesV4(now time.Duration) {
	if s.engine.GetClusterVersion() < clusterversion.V5 {
		s.collection.expiriesV4.addExpiry(now + settlingTimeV4)
	}
}
