package record

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Code classifies the outcome of a request. The values are part of the wire protocol.
type Code uint8

// Only CodeOK and CodeOutcomeUnknown permit that the attempt applied a write.
const (
	CodeOK Code = iota
	CodeInvalidArgument
	CodeTooLarge
	CodeUnauthenticated
	CodePermissionDenied
	CodeNotFound
	CodeConditionFailed
	CodeBufferFull
	CodeUnavailable
	CodeOutcomeUnknown
	CodeRequestExpired
	CodeDataCorrupt
	// CodeNotOwner tells a client to refresh its routes and retry. Applications never see it.
	CodeNotOwner
	// CodeCursorExpired reports a cursor or a time that precedes the retained history.
	CodeCursorExpired
	// CodeCount is the number of codes.
	CodeCount
)

var codeNames = [CodeCount]string{
	"ok", "invalid_argument", "too_large", "unauthenticated", "permission_denied", "not_found", "condition_failed",
	"buffer_full", "unavailable", "outcome_unknown", "request_expired", "data_corrupt", "not_owner", "cursor_expired",
}

// String returns the name used in the HTTP API and in metrics.
func (c Code) String() string {
	if c >= CodeCount {
		return fmt.Sprintf("code_%d", uint8(c))
	}
	return codeNames[c]
}

// Cause says whose excess an overloaded node has refused. The values are part of the wire protocol.
type Cause uint8

// The causes of a refusal.
const (
	// CauseNone marks a failure that is not due to overload.
	CauseNone Cause = iota
	// CauseAccount says that the account asks for more than its share, while others are served.
	CauseAccount
	// CauseNode says that the node lacks processors, memory or buffer for all accounts.
	CauseNode
	// CauseShard says that the shard is recovering, or that its followers are behind.
	CauseShard
	// CauseBucket says that the request needs GETs beyond its account's share. Other requests are served.
	CauseBucket
	// CauseNotPrimary is no overload. It says that the cluster is a standby, or has stopped for one.
	CauseNotPrimary
	// CauseIDApplied and CauseIDRejected are no overload either. They say that the log has committed a different write
	// under the request ID, or the failure of its condition.
	CauseIDApplied
	CauseIDRejected
	// CauseIDBeforeHorizon says that a promoted standby may have a write with the ID's timestamp without its request.
	// It accepts an ID whose timestamp is later by RetryAfter.
	CauseIDBeforeHorizon
)

// NoOperation is the OperationIndex of an error that concerns no single operation.
const NoOperation = -1

// Error is a failed request.
type Error struct {
	Code    Code
	Message string
	// OperationIndex is the operation whose condition failed, or NoOperation.
	OperationIndex int
	// ObjectKey names the bucket object of a CodeDataCorrupt. Clients get it only within Message.
	ObjectKey string
	// Cause and RetryAfter are set for a refusal under overload. An earlier retry would be refused too.
	Cause      Cause
	RetryAfter time.Duration
}

// NewRefusal returns the Error of a request that was not applied because of overload.
func NewRefusal(code Code, cause Cause, retryAfter time.Duration, message string) *Error {
	return &Error{Code: code, Message: message, OperationIndex: NoOperation, Cause: cause, RetryAfter: retryAfter}
}

// Errorf returns an Error that concerns no single operation.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), OperationIndex: NoOperation}
}

// NewConditionError describes the failed condition of operationIndex, or of the account for NoOperation.
func NewConditionError(operationIndex int) *Error {
	if operationIndex == NoOperation {
		return Errorf(CodeConditionFailed, "the account revision differs from if_account_revision")
	}
	return &Error{
		Code: CodeConditionFailed, Message: fmt.Sprintf("the condition of operation %d does not hold", operationIndex),
		OperationIndex: operationIndex,
	}
}

// NewCorruptionError reports that a bucket object is missing or damaged.
func NewCorruptionError(objectKey string, cause error) *Error {
	failure := Errorf(CodeDataCorrupt, "object %s: %v", objectKey, cause)
	failure.ObjectKey = objectKey
	return failure
}

// ParseCode is the inverse of Code.String. The name of a later release promises nothing about a write.
func ParseCode(name string) Code {
	if index := slices.Index(codeNames[:], name); index > 0 {
		return Code(index)
	}
	return CodeOutcomeUnknown
}

// ConvertError returns the Error in err, or else one with CodeUnavailable.
func ConvertError(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	return Errorf(CodeUnavailable, "%v", err)
}

// IsCorruption reports whether err has CodeDataCorrupt.
func IsCorruption(err error) bool { return errors.Is(err, &Error{Code: CodeDataCorrupt}) }

func (e *Error) Error() string { return e.Code.String() + ": " + e.Message }

// Is matches any Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}
