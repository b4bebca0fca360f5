package client

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errEarlierOwner = errors.New("a shard's owner runs an earlier release: upgrade all nodes")

// explainRefusedFilter names the cause of a node's failure to decode a request for changes.
func explainRefusedFilter(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Message == change.ErrMalformedRequest.Message {
		return attachCause(record.Errorf(record.CodeInvalidArgument, "a filter of the change stream is refused"),
			errEarlierOwner)
	}
	return err
}
