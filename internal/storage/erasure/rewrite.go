package erasure

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// Rewrite removes the accounts whose deletions are in the tables of Input. It covers runs, unfinished
// merges and history in one commit, so only merges of later runs may run beside it.
type Rewrite struct {
	Input     *manifest.Manifest
	deletions map[string]uint64
}

// HasInput reports whether run is one of those of Input. A nil Rewrite has none.
func (r *Rewrite) HasInput(run manifest.Run) bool {
	return r != nil &&
		slices.ContainsFunc(r.Input.Runs, func(input manifest.Run) bool { return input[0].ID == run[0].ID })
}

// Plan is the Plan of the rewrite's pipeline.
func (r *Rewrite) Plan(source *reader.Source) (_ []*compaction.Step, err error) {
	r.deletions, err = compaction.FindDeletions(source, r.Input)
	if err != nil {
		return nil, err
	}
	return compaction.PlanErasure(source, r.Input, r.deletions)
}

// EditManifest replaces the tables in next with the outputs of the finished pipeline.
func (r *Rewrite) EditManifest(next *manifest.Manifest, finished *pipeline.Pipeline) {
	current, retained := manifest.Replacements{}, manifest.Replacements{}
	for index, step := range finished.Steps {
		if step.IsInHistory {
			retained[step.Replaces] = finished.Outputs[index].Main
		} else {
			current[step.Replaces] = finished.Outputs[index].Main
		}
	}
	laterRunCount := 0
	for laterRunCount < len(next.Runs) && !r.HasInput(next.Runs[laterRunCount]) {
		laterRunCount++
	}
	next.ReplaceTables(current)
	next.History.ReplaceTables(retained)
	next.EraseProgressKeys(r.deletions, laterRunCount)
	next.ErasedIndex = max(next.ErasedIndex, r.Input.Checkpoint.Position.Index)
}
