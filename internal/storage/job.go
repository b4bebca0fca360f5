package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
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
	plan         func(*reader.Source) ([]*compaction.Step, error)
	// edit applies the job to a copy of the manifest, or returns false if its input is gone.
	edit func(next *manifest.Manifest) bool
	// finish runs once, after a successful commit or with the error.
	finish func(err error)

	steps []*compaction.Step
	// outputs has the table of each step, or nil for a step that kept no row.
	outputs                    []*table.Info
	startedCount, runningCount int
	inputBytes                 int64
	err                        error
	// mayBeCommitted is true if the job was in a swap that is not known to have failed.
	mayBeCommitted bool
}

// getRun returns the tables that the job has written.
func (j *job) getRun() manifest.Run {
	return slices.DeleteFunc(slices.Clone(j.outputs), func(info *table.Info) bool { return info == nil })
}

func (j *job) getPriority() bucket.Priority {
	if j.isCheckpoint {
		return bucket.PriorityCheckpoint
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
		j.outputs = make([]*table.Info, len(j.steps))
		for _, step := range j.steps {
			j.inputBytes += step.InputBytes
		}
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
	processors.acquire(0, func() {
		j.run(work, func() {
			processors.release(0)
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
	var output stepOutput
	finishStep := func() {
		if j.outputs[index] = output.info; output.info != nil && !j.hasFailed() {
			j.shard.cacheTable(output.info, output.object, output.builder.Release)
		}
		memory.release(step.InputBytes)
		j.runningCount--
		j.advance()
	}
	merge := func() {
		e.tableCount++
		id := table.ID{Shard: j.shard.id, Epoch: j.shard.epoch, Number: e.tableCount}
		j.shard.commits.uncommitted = append(j.shard.commits.uncommitted, uncommittedTable{id, j})
		j.runOnProcessor(func(context.Context) error { return output.build(step, id, e.config.BlockBytes) }, func() {
			j.run(func(ctx context.Context) error { return j.upload(ctx, &output) }, finishStep)
		})
	}
	memory.acquire(step.InputBytes, func() {
		if j.isCheckpoint {
			merge()
			return
		}
		j.run(func(ctx context.Context) error { return step.Fetch(e.newBackgroundSource(ctx, j.getPriority())) }, merge)
	})
}

// stepOutput passes a table from one task of a step to the next.
type stepOutput struct {
	builder *table.Builder
	info    *table.Info
	object  []byte
}

func (o *stepOutput) build(step *compaction.Step, id table.ID, blockBytes int) error {
	o.builder = table.NewBuilder(id, blockBytes, step.InputBytes)
	if err := step.Merge(o.builder); err != nil {
		return err
	}
	o.info, o.object = o.builder.Finish()
	return nil
}

func (j *job) upload(ctx context.Context, output *stepOutput) error {
	e := j.shard.engine
	if output.info == nil {
		output.builder.Release()
		return nil
	}
	client := e.client.WithMaxAttempts(maxBackgroundAttemptCount)
	return client.Create(bucket.WithPriority(ctx, j.getPriority()), output.info.ID.ObjectKey(), output.object)
}
