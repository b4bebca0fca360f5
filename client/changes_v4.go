package client

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// explainRefusedFilter names the cause of a node's failure to decode a request for changes.
func explainRefusedFilter(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Message == change.ErrMalformedRequest.Message {
		return record.Errorf(record.CodeInvalidArgument,
			"a shard's owner runs an earlier release, which has no filters of the change stream: upgrade all nodes")
	}
	return err
}
