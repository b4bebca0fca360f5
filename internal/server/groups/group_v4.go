package groups

import (
	"errors"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// explainEarlierRelease replaces an owner's refusal of a reserved account, or of an operation of cluster version 5.
func explainEarlierRelease(err error) error {
	if errors.Is(err, client.ErrInvalidArgument) {
		return record.Errorf(record.CodeInvalidArgument,
			"groups need cluster version 5: upgrade all nodes and run qshard finalize-upgrade")
	}
	return err
}
