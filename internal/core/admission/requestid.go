package admission

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// CheckRequestID refuses an ID whose timestamp is too far from clusterTimeMs.
func CheckRequestID(id record.RequestID, clusterTimeMs int64) *record.Error {
	switch age := time.Duration(max(min(clusterTimeMs-id.TimeMs(), 1<<40), -1<<40)) * time.Millisecond; {
	case age > record.RequestIDLifetime:
		return record.Errorf(record.CodeRequestExpired, "the request ID is %v old, the limit is %v",
			age, record.RequestIDLifetime)
	case -age > record.MaxRequestIDLead:
		return record.Errorf(record.CodeInvalidArgument,
			"the request ID is %v ahead of the cluster's clock, the limit is %v", -age, record.MaxRequestIDLead)
	}
	return nil
}
