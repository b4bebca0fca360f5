// Package pipeline writes the tables of a checkpoint, merge or erasure.
//
// A Pipeline is planned in one task. Each step then fetches, merges and uploads in three more, so that
// only merging holds one of the node's processors, and the wait for each resource happens on the loop.
// The caller commits the tables to the manifest. All methods and callbacks belong to the event loop,
// except those marked as task code.
package pipeline

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

// A step begins new tables once its output exceeds its input by half and by outputSlackBytes. Rows can compress
// far worse beside their new neighbors, each block repeats its names, and only the input's size is reserved.
const outputSlackBytes = 256 << 10

// Resources are shared by the pipelines of a node.
type Resources struct {
	Executor task.Executor
	Client   bucket.Client
	// NewSource is task code.
	NewSource func(context.Context, bucket.Priority) *reader.Source

	CheckpointWindow, CompactionWindow Window
	Processors                         limiter.Queue
}

// Destination takes the tables of one Pipeline.
type Destination interface {
	// CheckCancelled returns the error that ends the pipeline before its next task, or nil.
	CheckCancelled() error
	// IsOwned reports whether the ownership is still open. Any goroutine may call it.
	IsOwned() bool
	// AllocateTable returns the options of a new table, whose ID no other has.
	AllocateTable() TableOptions
	// BeginUpload precedes the PUT of a table, which may exist from then on.
	BeginUpload(table.ID)
	// CacheTable takes a stored table, and calls release once it no longer needs the object's bytes.
	CacheTable(added cache.NewTable, release func())
	// EndPipeline runs once, when no step is left.
	EndPipeline()
}

// Pipeline writes the tables of one job. The caller sets the fields up to ShouldCommit.
type Pipeline struct {
	Resources   *Resources
	Destination Destination
	// IsCheckpoint is true if the input is in memory.
	IsCheckpoint bool
	// IsUrgent gives the steps the larger share of the Window.
	IsUrgent bool
	// PassesCheckpoints gives the steps a processor before any checkpoint that waits for one.
	PassesCheckpoints bool
	// SplitBytes, unless 0, divides the output of each step into tables of about that size.
	SplitBytes int64
	// Plan is task code.
	Plan func(*reader.Source) ([]*compaction.Step, error)
	// ShouldCommit, unless nil, ends the pipeline early: Steps is cut to those that have started, at least one.
	ShouldCommit func() bool

	Steps []*compaction.Step
	// Outputs has the tables of each of Steps.
	Outputs []manifest.Output
	// Err is the first failure.
	Err error

	startedCount, runningCount int
	// isWaiting is true while the next step is queued in the Window.
	isWaiting bool
	// debtBytes is the pipeline's part of that of the Window.
	debtBytes int64
}

// GetOutput returns the runs that the pipeline has written.
func (p *Pipeline) GetOutput() (output manifest.Output) {
	for _, written := range p.Outputs {
		output.Main = append(output.Main, written.Main...)
		output.Overflow = append(output.Overflow, written.Overflow...)
	}
	return output
}

// GetStartedCount returns the number of Steps that have started.
func (p *Pipeline) GetStartedCount() int { return p.startedCount }

// GetProgress returns the key at which the steps of a merge end, and whether no row follows it.
func (p *Pipeline) GetProgress() (nextKey row.Key, isComplete bool) {
	nextKey = p.Steps[len(p.Steps)-1].GetEndKey()
	return nextKey, nextKey.Compare(&row.Everything.End) == 0
}

// ListTables returns the tables that the pipeline has written.
func (p *Pipeline) ListTables() manifest.Run { return slices.Concat(p.GetOutput().ListRuns()...) }

func (p *Pipeline) getPriority() bucket.Priority {
	if p.IsCheckpoint {
		return bucket.PriorityCheckpoint
	}
	if p.IsUrgent {
		// Cold reads can use all of the bucket's rate. They must not starve an erasure.
		return bucket.PriorityRead
	}
	return bucket.PriorityCompaction
}

func (p *Pipeline) newSource(ctx context.Context) *reader.Source {
	return p.Resources.NewSource(ctx, p.getPriority())
}

// Start plans the steps and runs them.
func (p *Pipeline) Start() {
	plan := func(ctx context.Context) error {
		var err error
		p.Steps, err = p.Plan(p.newSource(ctx))
		return err
	}
	startSteps := func() {
		p.Outputs = make([]manifest.Output, len(p.Steps))
		for _, step := range p.Steps {
			p.addDebt(step.InputBytes)
		}
		p.advance()
	}
	if p.IsCheckpoint {
		p.runOnProcessor(plan, startSteps)
	} else {
		p.run(plan, startSteps)
	}
}

// HasFailed reports whether Err is set, after asking the Destination.
func (p *Pipeline) HasFailed() bool {
	if p.Err == nil {
		p.Err = p.Destination.CheckCancelled()
	}
	return p.Err != nil
}

// run calls work in a task unless the pipeline has failed, and then next on the loop in either case.
func (p *Pipeline) run(work func(context.Context) error, next func()) {
	if p.HasFailed() {
		next()
		return
	}
	p.Resources.Executor.Spawn(func(ctx context.Context) func() {
		err := work(ctx)
		return func() {
			if p.Err == nil {
				p.Err = err
			}
			next()
		}
	})
}

func (p *Pipeline) runOnProcessor(work func(context.Context) error, next func()) {
	processors := &p.Resources.Processors
	acquire := processors.Acquire
	if p.PassesCheckpoints {
		acquire = processors.AcquireUrgently
	}
	acquire(0, func() {
		p.run(work, func() {
			processors.Release(0)
			next()
		})
	})
}

func (p *Pipeline) getWindow() *Window {
	if p.IsCheckpoint {
		return &p.Resources.CheckpointWindow
	}
	return &p.Resources.CompactionWindow
}

func (p *Pipeline) addDebt(sizeBytes int64) {
	p.debtBytes += sizeBytes
	p.getWindow().addDebt(sizeBytes)
}

// advance queues the next step, or ends the pipeline once none is left.
func (p *Pipeline) advance() {
	maxCount := maxPipelineStepCount
	if p.IsUrgent {
		maxCount = maxUrgentStepCount
	}
	switch {
	case p.isWaiting:
	case !p.HasFailed() && p.startedCount < len(p.Steps) && p.runningCount < maxCount:
		p.isWaiting = true
		// A step waits with its input and then with its output, and has both only during the short merge.
		p.getWindow().acquire(p.Steps[p.startedCount].InputBytes, p.IsUrgent, p.startStep)
	case p.runningCount == 0:
		p.addDebt(-p.debtBytes)
		p.Destination.EndPipeline()
	}
}

// startStep runs once the next step has its share of the Window.
func (p *Pipeline) startStep() {
	index, window, executor := p.startedCount, p.getWindow(), p.Resources.Executor
	step, startedAt := p.Steps[index], executor.Now()
	if index > 0 && p.ShouldCommit != nil && p.ShouldCommit() {
		p.Steps = p.Steps[:index]
	}
	if index == len(p.Steps) || p.HasFailed() {
		window.release(step.InputBytes)
	} else {
		p.startedCount++
		p.runningCount++
		p.writeTables(step, &p.Outputs[index], func() {
			p.addDebt(-step.InputBytes)
			window.observeStep(step.InputBytes, executor.Now()-startedAt, executor.Now())
			window.release(step.InputBytes)
			p.runningCount--
			p.advance()
		})
	}
	p.isWaiting = false
	p.advance()
}

// writeTables stores the remaining rows of step, adds their tables to written, and then calls next.
func (p *Pipeline) writeTables(step *compaction.Step, written *manifest.Output, next func()) {
	var output stepOutput
	hasMore := false
	finish := func() {
		*written = written.Extend(output.describe())
		if hasMore {
			p.writeTables(step, written, next)
		} else {
			next()
		}
	}
	merge := func() {
		output = newStepOutput(step.InputBytes, p.SplitBytes, p.Destination.AllocateTable)
		p.runOnProcessor(func(context.Context) (err error) {
			hasMore, err = p.buildTables(step, &output)
			return err
		}, func() { p.storeTables(output.listFinished(), finish) })
	}
	if p.IsCheckpoint {
		merge()
	} else {
		p.run(func(ctx context.Context) error { return step.Fetch(p.newSource(ctx)) }, merge)
	}
}

func (p *Pipeline) buildTables(step *compaction.Step, output *stepOutput) (hasMore bool, err error) {
	defer output.finish()
	limitBytes := step.InputBytes + step.InputBytes/2 + outputSlackBytes
	step.IsOutputFull = func() bool { return output.getSizeBytes() >= limitBytes }
	// The step outlives its tables, and must not keep their objects in memory.
	defer func() { step.IsOutputFull, step.Overflow = nil, nil }()
	step.Overflow = &output.overflow
	return step.Merge(output)
}
