package client

import (
	"errors"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/rollback"
)

// Error is a failed call, with a Code, a Message and, for a failed condition, an OperationIndex.
// Every error of this package contains exactly one, for errors.As.
type Error = record.Error

// NoOperation is the OperationIndex of an error that concerns no single operation.
const NoOperation = record.NoOperation

// Targets for errors.Is. An error matches exactly one of them. If the call's context or deadline
// ended, it also matches the context's error.
var (
	// ErrInvalidArgument reports a malformed name, revision, request ID, limit or write.
	ErrInvalidArgument error = record.Errorf(record.CodeInvalidArgument, "an argument is invalid")
	// ErrTooLarge reports a name, value or write over its limit.
	ErrTooLarge error = record.Errorf(record.CodeTooLarge, "a limit is exceeded")
	// ErrUnauthenticated reports a missing or wrong token, or an untrusted certificate.
	ErrUnauthenticated error = record.Errorf(record.CodeUnauthenticated, "the credential is missing or wrong")
	// ErrPermissionDenied reports a token that does not permit the call.
	ErrPermissionDenied error = record.Errorf(record.CodePermissionDenied, "the credential does not permit the call")
	// ErrNotFound reports an absent record or account.
	ErrNotFound error = record.Errorf(record.CodeNotFound, "the record or account does not exist")
	// ErrConditionFailed reports a write whose condition does not hold.
	ErrConditionFailed error = record.Errorf(record.CodeConditionFailed, "a condition does not hold")
	// ErrBufferFull reports backpressure, from the owner or from Options.MaxPendingBytes.
	ErrBufferFull error = record.Errorf(record.CodeBufferFull, "the buffer is full")
	// ErrUnavailable reports that no owner with a quorum served the call in time.
	ErrUnavailable error = record.Errorf(record.CodeUnavailable, "no node served the call")
	// ErrOutcomeUnknown reports a write that may have been applied, or may still be.
	ErrOutcomeUnknown error = record.Errorf(record.CodeOutcomeUnknown, "the write may have been applied")
	// ErrRequestExpired reports a request ID that is older than 60 seconds, or the retry of an add whose account
	// has since been erased.
	ErrRequestExpired error = record.Errorf(record.CodeRequestExpired, "the request ID has expired")
	// ErrDataCorrupt reports a missing or damaged bucket object.
	ErrDataCorrupt error = record.Errorf(record.CodeDataCorrupt, "a stored object is damaged")
	// ErrCursorExpired reports a cursor or a time that precedes the retained history, or a cursor of another cluster.
	ErrCursorExpired error = record.Errorf(record.CodeCursorExpired, "the history is no longer retained")
)

// ErrClosed is matched, in addition to its code, by the error of a call that Close ended or preceded.
var ErrClosed = errors.New("the client is closed")

// ErrNotReserved is matched, in addition to ErrBufferFull, by a read whose caller had no memory for it.
var ErrNotReserved = errors.New("the caller has reserved no memory for it")

// ErrAccountRecreated is matched, in addition to ErrNotFound, by the rollback of an account that was deleted
// after the rollback's time and then written again.
var ErrAccountRecreated = rollback.ErrAccountRecreated

// interruptedError is the state in which a call was when cause ended it.
type interruptedError struct {
	failure *Error
	cause   error
}

func (e *interruptedError) Error() string { return e.failure.Error() + " (" + e.cause.Error() + ")" }

func (e *interruptedError) Unwrap() []error { return []error{e.failure, e.cause} }

func attachCause(failure *Error, cause error) error {
	if cause == nil {
		return failure
	}
	return &interruptedError{failure, cause}
}

// wrapFailure replaces the code and the message of err, and keeps what has interrupted its call.
func wrapFailure(err error, code record.Code, format string, arguments ...any) error {
	failure := record.Errorf(code, format, arguments...)
	if interrupted, ok := errors.AsType[*interruptedError](err); ok {
		return attachCause(failure, interrupted.cause)
	}
	return failure
}

// markAmbiguous turns an error that leaves a request's effect open into ErrOutcomeUnknown.
func markAmbiguous(err error, explanation string) error {
	if err == nil || !isTransient(record.ConvertError(err)) {
		return err
	}
	return wrapFailure(err, record.CodeOutcomeUnknown, "%s: %v", explanation, record.ConvertError(err))
}

// isTransient reports whether the same request may succeed later or on another node.
var isTransient = dispatch.IsTransient

func newMalformedReplyError(cause error) *Error {
	return record.Errorf(record.CodeUnavailable, "the node's reply is invalid: %v", cause)
}
