package client

import (
	"errors"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// explainEarlierRelease names the cause of a node's failure to decode a write. The client has validated that write, so
// the node lacks one of its flags.
func explainEarlierRelease(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Code == record.CodeInvalidArgument &&
		failure.Message == "the write header is malformed" {
		return record.Errorf(record.CodeInvalidArgument, "the shard's owner runs an earlier release, and this write "+
			"needs cluster version 5: upgrade all nodes and run qshard finalize-upgrade")
	}
	return err
}

// explainUnknownQuery is explainEarlierRelease for an atomic or a waiting read.
func explainUnknownQuery(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok && failure.Code == record.CodeInvalidArgument &&
		strings.HasPrefix(failure.Message, "query kind ") {
		return record.Errorf(record.CodeInvalidArgument,
			"the shard's owner runs an earlier release, which does not serve this read: upgrade all nodes")
	}
	return err
}
