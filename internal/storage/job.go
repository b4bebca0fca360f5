package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// errSuperseded ends a job whose input another writer of the manifest has replaced.
var errSuperseded = errors.New("the manifest changed while the job ran")

// job writes tables and commits them to the manifest. It is planned in one task. Each step then
// fetches, merges and uploads in three more, so that only merging holds one of the node's
// processors, and the wait for each resource happens on the loop.
type job struct {
	shard *Shard
	// isCheckpoint is true if the input is in memory.
	isCheckpoint bool
	// isHeads reduces the output to heads.
	isHeads bool
	refills heads.Refills
	// isUrgent lets the steps pass those of other jobs.
	isUrgent bool
	plan     func(*reader.Source) ([]*compaction.Step, error)
	// shouldCommit, unless nil, ends the job early: steps is cut to those that have started, at least one.
	shouldCommit func() bool
	// isSuperseded, unless nil, fails the job before its next task or its commit.
	isSuperseded func() bool
	// edit applies the job to a copy of the manifest, or returns false if its input is gone.
	edit func(next *manifest.Manifest) bool
	// finish runs once, after a successful commit or with the error.
	finish func(err error)

	steps                      []*compaction.Step
	outputs                    []stepTables
	startedCount, runningCount int
	err                        error
	// mayBeCommitted is true if the job was in a swap that is not known to have failed.
	mayBeCommitted bool
}

// stepTables is the result of a step. A table that got no row is nil.
type stepTables struct{ main, overflow *table.Info }

// getOutput returns the runs that the job has written.
func (j *job) getOutput() (output manifest.Output) {
	for _, written := range j.outputs {
		if written.main != nil {
			output.Main = append(output.Main, written.main)
		}
		if written.overflow != nil {
			output.Overflow = append(output.Overflow, written.overflow)
		}
	}
	return output
}

// getProgress returns the key at which the steps of a merge end, and whether no row follows it.
func (j *job) getProgress() (nextKey row.Key, isComplete bool) {
	nextKey = j.steps[len(j.steps)-1].GetEndKey()
	return nextKey, nextKey.Compare(&row.Everything.End) == 0
}

// listTables returns the tables that the job has written.
func (j *job) listTables() manifest.Run { return slices.Concat(j.getOutput().ListRuns()...) }

func (j *job) getPriority() bucket.Priority {
	if j.isCheckpoint {
		return bucket.PriorityCheckpoint
	}
	if j.isHeads || j.isUrgent {
		// Cold reads can use all of the bucket's rate. They must starve neither the job that ends them, nor an erasure.
		return bucket.PriorityRead
	}
	return bucket.PriorityCompaction
}

func (j *job) start() {
	e := j.shard.engine
	plan := func(ctx context.Context) error {
		var err error
		j.steps, err = j.plan(e.newBackgroundSource(ctx, j.getPriority()))
		return err
	}
	startSteps := func() {
		j.outputs = make([]stepTables, len(j.steps))
		j.advance()
	}
	if j.isCheckpoint {
		j.runOnProcessor(plan, startSteps)
	} else {
		j.run(plan, startSteps)
	}
}

func (j *job) hasFailed() bool {
	if j.err == nil && j.shard.failure != nil {
		j.err = j.shard.failure
	}
	if j.err == nil && j.isSuperseded != nil && j.isSuperseded() {
		j.err = errSuperseded
	}
	return j.err != nil
}

// run calls work in a task unless the job has failed, and then next on the loop in either case.
func (j *job) run(work func(context.Context) error, next func()) {
	if j.hasFailed() {
		next()
		return
	}
	j.shard.engine.executor.Spawn(func(ctx context.Context) func() {
		err := work(ctx)
		return func() {
			if j.err == nil {
				j.err = err
			}
			next()
		}
	})
}

func (j *job) runOnProcessor(work func(context.Context) error, next func()) {
	processors := &j.shard.engine.processors
	processors.Acquire(0, func() {
		j.run(work, func() {
			processors.Release(0)
			next()
		})
	})
}

// advance starts more steps, or ends the job's writing once none is left.
func (j *job) advance() {
	// A step that ends within runStep calls advance again, so this call holds a count of its own.
	j.runningCount++
	for !j.hasFailed() && j.startedCount < len(j.steps) && j.runningCount <= maxJobStepCount {
		j.startedCount++
		j.runningCount++
		j.runStep(j.startedCount - 1)
	}
	if j.runningCount--; j.runningCount > 0 {
		return
	}
	if j.hasFailed() {
		j.shard.abandonJob(j)
	} else {
		j.shard.enqueueCommit(j)
	}
}

func (j *job) runStep(index int) {
	e, step := j.shard.engine, j.steps[index]
	// A step waits with its input and then with its output, and has both only during the short merge.
	memory := &e.compactionMemory
	if j.isCheckpoint {
		memory = &e.checkpointMemory
	}
	acquire := memory.Acquire
	if j.isUrgent {
		acquire = memory.AcquireUrgently
	}
	var main, overflow tableOutput
	finishStep := func() {
		j.outputs[index] = stepTables{main.info, overflow.info}
		memory.Release(step.InputBytes)
		j.runningCount--
		j.advance()
	}
	merge := func() {
		main, overflow = j.newTableOutput(step.InputBytes), j.newTableOutput(0)
		j.runOnProcessor(func(context.Context) error { return j.buildTables(step, &main, &overflow) }, func() {
			j.storeTable(&main, func() { j.storeTable(&overflow, finishStep) })
		})
	}
	acquire(step.InputBytes, func() {
		// Steps get their memory in order, so those that are left out are the last.
		if index > 0 && j.shouldCommit != nil && j.shouldCommit() {
			j.steps = j.steps[:min(index, len(j.steps))]
		}
		switch {
		case index >= len(j.steps):
			finishStep()
		case j.isCheckpoint:
			merge()
		default:
			j.run(func(ctx context.Context) error { return step.Fetch(e.newBackgroundSource(ctx, j.getPriority())) }, merge)
		}
	})
}

func (j *job) buildTables(step *compaction.Step, main, overflow *tableOutput) error {
	defer main.finish()
	defer overflow.finish()
	if j.isHeads {
		writer := heads.NewWriter(main.getBuilder())
		writer.Refills = j.refills
		defer writer.Finish()
		return step.Merge(writer)
	}
	if step.IsInHeads {
		main.getBuilder().UseHeadLayout()
	}
	step.Overflow = overflow
	return step.Merge(main)
}

// tableOutput passes a table from one task of a step to the next. It has no builder until its first row.
type tableOutput struct {
	id            table.ID
	blockBytes    int
	separatesKeys bool
	expectedBytes int64

	builder *table.Builder
	info    *table.Info
	object  []byte
}

// separatesKeys reports whether new tables have format version 3.
func (e *Engine) separatesKeys() bool { return e.GetClusterVersion() >= clusterversion.V3 }

func (j *job) newTableOutput(expectedBytes int64) tableOutput {
	s, e := j.shard, j.shard.engine
	e.tableCount++
	id := table.ID{Shard: s.id, Epoch: s.epoch, Number: e.tableCount}
	return tableOutput{
		id: id, blockBytes: e.config.BlockBytes, expectedBytes: expectedBytes,
		separatesKeys: e.separatesKeys(),
	}
}

func (o *tableOutput) getBuilder() *table.Builder {
	if o.builder == nil {
		o.builder = table.NewBuilder(o.id, o.blockBytes, o.expectedBytes)
		if o.separatesKeys {
			o.builder.SeparateKeys()
		}
	}
	return o.builder
}

// Add implements compaction.Output.
func (o *tableOutput) Add(next *row.Row) { o.getBuilder().Add(next) }

// AddContinuedAccount implements compaction.Output.
func (o *tableOutput) AddContinuedAccount(account *row.Row) {
	o.getBuilder().AddContinuedAccount(account)
}

func (o *tableOutput) finish() {
	if o.builder != nil {
		o.info, o.object = o.builder.Finish()
	}
}

// storeTable uploads output, unless it has no rows, and then calls next.
func (j *job) storeTable(output *tableOutput, next func()) {
	if output.info == nil {
		next()
		return
	}
	j.shard.commits.uncommitted = append(j.shard.commits.uncommitted, uncommittedTable{output.id, j})
	client := j.shard.engine.client.WithMaxAttempts(bucket.JobAttemptCount)
	j.run(func(ctx context.Context) error {
		return client.Create(bucket.WithPriority(ctx, j.getPriority()), output.id.ObjectKey(), output.object)
	}, func() {
		if !j.hasFailed() {
			j.shard.cacheTable(j.describeOutput(output), output.builder.Release)
		}
		next()
	})
}

func (j *job) describeOutput(output *tableOutput) cache.NewTable {
	inputs := slices.DeleteFunc(compaction.ListInputTables(j.steps), func(input *table.Info) bool {
		return input.Last.Compare(&output.info.First) < 0 || input.First.Compare(&output.info.Last) > 0
	})
	return cache.NewTable{Info: output.info, Object: output.object, Inputs: inputs}
}
