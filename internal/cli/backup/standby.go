package backup

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// checkStandbyShard refuses the manifest of a standby's shard that has only a part of its source's records.
func checkStandbyShard(current *clustermap.Map, m *manifest.Manifest) error {
	if current.IsStandby() && m.Source.Phase != record.SourceFollowing {
		return fmt.Errorf("shard %d of the standby has not finished its initial copy; back it up once it has", m.Shard)
	}
	return nil
}

// convertForStandby leaves only the checkpoint of s, from which the standby follows the backup's cluster. The log after
// it may have entries that were never committed.
func (s *snapshot) convertForStandby(timelines record.Timelines) {
	lossTimeMs := s.manifest.Source.LossTimeMs
	s.log, s.mayLackWrites, s.manifest.Source = nil, false, record.SourcePosition{}
	if last := s.manifest.Checkpoint.Position; !last.IsZero() {
		s.manifest.Source = record.NewSourcePosition(last, timelines)
		s.manifest.Source.LossTimeMs = lossTimeMs
	}
}
