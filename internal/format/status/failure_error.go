package status

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
)

// NewFailure describes a job that ended with err, and names the object if err does.
func NewFailure(job Job, shard int, err error, refusesWrites bool) Failure {
	failure := Failure{Job: job, Shard: shard, Message: err.Error(), RefusesWrites: refusesWrites}
	if described, isDescribed := errors.AsType[*record.Error](err); isDescribed {
		failure.Object, failure.Message = described.ObjectKey, described.Message
	}
	return failure
}
