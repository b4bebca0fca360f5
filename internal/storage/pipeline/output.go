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

func (p *Pipeline) newTableOutput(expectedBytes int64) tableOutput {
	return tableOutput{TableOptions: p.Destination.AllocateTable(), expectedBytes: expectedBytes}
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
	return o.builder.GetDataBytes()
}

// appendTo adds the finished table to run, unless it has no rows.
func (o *tableOutput) appendTo(run manifest.Run) manifest.Run {
	if o.info == nil {
		return run
	}
	return append(run, o.info)
}

func (o *tableOutput) finish() {
	if o.builder != nil {
		o.info, o.object = o.builder.Finish()
	}
}

// EncodeCheckpoint builds the tables of a checkpoint's steps without a node, and passes each to store.
func EncodeCheckpoint(
	steps []*compaction.Step, allocate func() TableOptions, store func(info *table.Info, object []byte) error,
) (written manifest.Output, _ error) {
	p := &Pipeline{IsCheckpoint: true}
	for _, step := range steps {
		main, overflow := tableOutput{TableOptions: allocate()}, tableOutput{TableOptions: allocate()}
		_, err := p.buildTables(step, &main, &overflow)
		for _, output := range []*tableOutput{&main, &overflow} {
			if err == nil && output.info != nil {
				err = store(output.info, output.object)
			}
		}
		if err != nil {
			return manifest.Output{}, err
		}
		written = manifest.Output{Main: main.appendTo(written.Main), Overflow: overflow.appendTo(written.Overflow)}
	}
	return written, nil
}

// storeTable uploads output, unless it has no rows, and then calls next.
func (p *Pipeline) storeTable(output *tableOutput, next func()) {
	if output.info == nil {
		next()
		return
	}
	p.Destination.BeginUpload(output.ID)
	p.run(func(ctx context.Context) error { return p.uploadTable(ctx, output) }, func() {
		if !p.HasFailed() {
			p.Destination.CacheTable(p.describeOutput(output), output.builder.Release)
		}
		next()
	})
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
