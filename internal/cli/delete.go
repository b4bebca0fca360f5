package cli

import (
	"context"

	"github.com/wuhollow/qshard/client"
)

// DeleteCommand removes one record.
type DeleteCommand struct {
	ClientFlags
	IfRevision RevisionFlag `placeholder:"REVISION" help:"Fail unless the record has this revision."`
	IfExists   bool         `help:"Fail if the record does not exist."`
	AccountConditionFlags

	RecordArguments
}

// Run implements the command.
func (c *DeleteCommand) Run(ctx context.Context, streams *Streams) error {
	return c.applyOperation(ctx, &c.ClientFlags, streams,
		client.Operation{Delete: true, IfExists: c.IfExists, IfRevision: c.IfRevision.revision}, c.IfAccountExists)
}
