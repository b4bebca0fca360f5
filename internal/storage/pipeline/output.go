package pipeline

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// TableOptions identify a new table and choose its format.
type TableOptions struct {
	ID                  table.ID
	BlockBytes, Version int
}

// tableOutput passes a table from one task of a step to the next. It has no builder until its first row.
type tableOutput struct {
	TableOptions
	expectedBytes int64

	builder *table.Builder
	info    *table.Info
	object  []byte
}

func (o *tableOutput) getBuilder() *table.Builder {
	if o.builder == nil {
		o.builder = table.NewBuilder(o.ID, o.BlockBytes, o.expectedBytes)
		o.builder.SetVersion(o.Version)
	}
	return o.builder
}

// Add implements compaction.Output.
func (o *tableOutput) Add(next *row.Row) { o.getBuilder().Add(next) }

// AddContinuedAccount implements compaction.Output.
func (o *tableOutput) AddContinuedAccount(account *row.Row) {
	o.getBuilder().AddContinuedAccount(account)
}

func (o *tableOutput) getSizeBytes() int64 {
	if o.builder == nil {
		return 0
	}
	return o.builder.GetSizeBytes()
}

func (o *tableOutput) finish() {
	if o.builder != nil {
		o.info, o.object = o.builder.Finish()
	}
}

// stepOutput is the tables of one pass over a step. As a compaction.Output it fills those of main in order.
type stepOutput struct {
	main     []tableOutput
	overflow tableOutput
	// openIndex is that of the table of main which takes rows. The earlier ones have closedBytes.
	openIndex   int
	closedBytes int64
}

func newStepOutput(inputBytes, splitBytes int64, allocate func() TableOptions) (output stepOutput) {
	count := int64(1)
	if splitBytes > 0 {
		count += inputBytes / splitBytes
	}
	for range count {
		output.main = append(output.main, tableOutput{TableOptions: allocate(), expectedBytes: inputBytes / count})
	}
	output.overflow.TableOptions = allocate()
	return output
}

// Add begins the next table only with an account, which therefore needs no second account row.
func (o *stepOutput) Add(next *row.Row) {
	if o.openIndex+1 < len(o.main) && next.IsAccount() {
		if open := &o.main[o.openIndex]; open.getSizeBytes() > open.expectedBytes {
			o.openIndex, o.closedBytes = o.openIndex+1, o.closedBytes+open.getSizeBytes()
		}
	}
	o.main[o.openIndex].Add(next)
}

// AddContinuedAccount implements compaction.Output.
func (o *stepOutput) AddContinuedAccount(account *row.Row) {
	o.main[o.openIndex].AddContinuedAccount(account)
}

func (o *stepOutput) getSizeBytes() int64 {
	return o.closedBytes + o.main[o.openIndex].getSizeBytes() + o.overflow.getSizeBytes()
}

func (o *stepOutput) finish() {
	for index := range o.main {
		o.main[index].finish()
	}
	o.overflow.finish()
}

// listFinished returns the tables that have rows.
func (o *stepOutput) listFinished() []tableOutput {
	return slices.DeleteFunc(slices.Concat(o.main, []tableOutput{o.overflow}), func(output tableOutput) bool {
		return output.info == nil
	})
}

func (o *stepOutput) describe() (written manifest.Output) {
	for _, output := range o.listFinished() {
		if output.ID == o.overflow.ID {
			written.Overflow = append(written.Overflow, output.info)
		} else {
			written.Main = append(written.Main, output.info)
		}
	}
	return written
}

// EncodeCheckpoint builds the tables of a checkpoint's steps without a node, and passes each to store.
func EncodeCheckpoint(
	steps []*compaction.Step, allocate func() TableOptions, store func(info *table.Info, object []byte) error,
) (written manifest.Output, _ error) {
	p := &Pipeline{IsCheckpoint: true}
	for len(steps) > 0 {
		output := newStepOutput(steps[0].InputBytes, 0, allocate)
		hasMore, err := p.buildTables(steps[0], &output)
		if !hasMore {
			steps = steps[1:]
		}
		for _, finished := range output.listFinished() {
			if err == nil {
				err = store(finished.info, finished.object)
			}
		}
		if err != nil {
			return manifest.Output{}, err
		}
		written = written.Extend(output.describe())
	}
	return written, nil
}

// storeTables uploads outputs at once, and then calls next.
func (p *Pipeline) storeTables(outputs []tableOutput, next func()) {
	pendingCount := len(outputs)
	if pendingCount == 0 {
		next()
	}
	for index := range outputs {
		output := &outputs[index]
		p.Destination.BeginUpload(output.ID)
		p.run(func(ctx context.Context) error { return p.uploadTable(ctx, output) }, func() {
			if !p.HasFailed() {
				p.Destination.CacheTable(p.describeOutput(output), output.builder.Release)
			}
			if pendingCount--; pendingCount == 0 {
				next()
			}
		})
	}
}

func (p *Pipeline) describeOutput(output *tableOutput) cache.NewTable {
	inputs := slices.DeleteFunc(compaction.ListInputTables(p.Steps), func(input *table.Info) bool {
		return input.Last.Compare(&output.info.First) < 0 || input.First.Compare(&output.info.Last) > 0
	})
	return cache.NewTable{Info: output.info, Object: output.object, Inputs: inputs}
}

// uploadTable is task code. Its retries can outlast a failover and an erasure, whose accounts the table would store
// again, so each PUT expires.
func (p *Pipeline) uploadTable(ctx context.Context, output *tableOutput) error {
	client := p.Resources.Client.WithMaxAttempts(bucket.JobAttemptCount)
	ctx = client.WithRenewingExpiry(bucket.WithPriority(ctx, p.getPriority()), p.Destination.IsOwned)
	return client.Create(ctx, output.ID.ObjectKey(), output.object)
}
