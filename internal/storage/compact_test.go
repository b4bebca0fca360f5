package storage

import (
	"testing"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A manifest with two merges of one run cannot be decoded.
func TestSelectRunsSkipsUnfinishedMergeWithoutJob(t *testing.T) {
	const runCount = 8
	s := &Shard{
		engine: &Engine{config: Config{CompactionPolicy: compaction.DefaultPolicy}}, manifest: &manifest.Manifest{},
	}
	for number := range uint64(runCount) {
		s.manifest.Runs = append(s.manifest.Runs,
			manifest.Run{{ID: table.ID{Number: number}, DataBytes: 1 << 20, RootBytes: 1}})
	}
	s.manifest.Merges = []manifest.Merge{{Start: runCount / 2, End: runCount}}
	if start, end := s.selectRuns(); start != 0 || end != runCount/2 {
		t.Errorf("selectRuns returned [%d, %d), expected [0, %d)", start, end, runCount/2)
	}
}
