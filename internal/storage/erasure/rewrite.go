package erasure

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Rewrite removes the accounts whose deletions are in the tables of Input. It covers runs, unfinished
// merges and history, so only merges of later runs may run beside it.
//
// With HasParts, it can take several commits. Only the last removes the deletions and raises ErasedIndex. The others
// remove bytes that those deletions hide, so that the next owner's plan is shorter.
type Rewrite struct {
	Input    *manifest.Manifest
	HasParts bool

	deletions map[string]uint64
	// steps have yet to be committed. It is nil before the plan.
	steps []*compaction.Step
	// groups has, with HasParts, the group of each of steps.
	groups map[*compaction.Step]*stepGroup
	// rewrittenRuns has the first table of each run of Input as a part has left it.
	rewrittenRuns []table.ID
}

// stepGroup is steps that must share a commit.
type stepGroup struct {
	number              int
	oldestDeletionIndex uint64
}

// HasInput reports whether run is one of those of Input, or has replaced one. A nil Rewrite has none.
func (r *Rewrite) HasInput(run manifest.Run) bool {
	return r != nil && (slices.Contains(r.rewrittenRuns, run[0].ID) ||
		slices.ContainsFunc(r.Input.Runs, func(input manifest.Run) bool { return input[0].ID == run[0].ID }))
}

// Plan is the Plan of the rewrite's pipelines. After a part it returns the remaining steps.
func (r *Rewrite) Plan(source *reader.Source) (_ []*compaction.Step, err error) {
	if r.steps != nil {
		return r.steps, nil
	}
	r.deletions, err = compaction.FindDeletions(source, r.Input)
	if err != nil {
		return nil, err
	}
	r.steps, err = compaction.PlanErasure(source, r.Input, r.deletions)
	if r.HasParts {
		r.groupSteps()
	}
	return r.steps, err
}

// groupSteps puts the oldest deletions first, so that later ones cannot keep each new owner at the same tables. An
// interval of the history is one group, since its tables share writes. The final group has the current tables with a
// deletion, and the output of unfinished merges, which must agree with their NextKey.
func (r *Rewrite) groupSteps() {
	byInterval, isIndependent := map[table.ID]*stepGroup{}, map[table.ID]bool{}
	for number, interval := range r.Input.History.Intervals {
		group := &stepGroup{number: number}
		for _, info := range slices.Concat(interval.Runs...) {
			byInterval[info.ID] = group
		}
	}
	for info := range r.Input.Tables() {
		isIndependent[info.ID] = info.MaxDeletionIndex <= r.Input.ErasedIndex
	}
	final := &stepGroup{}
	r.groups = map[*compaction.Step]*stepGroup{}
	for index, step := range r.steps {
		group := final
		if step.IsInHistory {
			group = byInterval[step.Replaces]
		} else if isIndependent[step.Replaces] {
			group = &stepGroup{number: len(r.Input.History.Intervals) + index}
		}
		group.oldestDeletionIndex = min(cmp.Or(group.oldestDeletionIndex, step.OldestDeletionIndex),
			step.OldestDeletionIndex)
		r.groups[step] = group
	}
	final.oldestDeletionIndex = math.MaxUint64
	slices.SortStableFunc(r.steps, func(a, b *compaction.Step) int {
		first, second := r.groups[a], r.groups[b]
		return cmp.Or(cmp.Compare(first.oldestDeletionIndex, second.oldestDeletionIndex),
			cmp.Compare(first.number, second.number))
	})
}

// CanCommit reports whether the first stepCount of the steps of the last Plan, but not all, can be a part.
func (r *Rewrite) CanCommit(stepCount int) bool {
	return r.HasParts && r.groups[r.steps[stepCount-1]] != r.groups[r.steps[stepCount]]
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
	if len(finished.Steps) < len(r.steps) {
		for _, run := range next.Runs[laterRunCount:] {
			r.rewrittenRuns = append(r.rewrittenRuns, run[0].ID)
		}
		return
	}
	next.EraseProgressKeys(r.deletions, laterRunCount)
	next.ErasedIndex = max(next.ErasedIndex, r.Input.Checkpoint.Position.Index)
}

// FinishPart follows the commit of finished, and reports whether steps remain.
func (r *Rewrite) FinishPart(finished *pipeline.Pipeline) (hasMore bool) {
	r.steps = r.steps[len(finished.Steps):]
	return len(r.steps) > 0
}
