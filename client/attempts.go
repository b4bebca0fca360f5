package client

import (
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// callEffect says what an attempt of an embeddedCall can do after the client has abandoned it.
type callEffect uint8

const (
	effectNone callEffect = iota
	// effectPoll may create a group, which a request ID prevents. Its lease only delays a partition.
	effectPoll
	// effectStep writes under request IDs that are in the body.
	effectStep
	// effectChange would apply again, unless all attempts have the same request ID.
	effectChange
)

var errNoRequestIDs = record.Errorf(record.CodeUnavailable,
	"the node runs an earlier release, which cannot recognize a repeat of this call")

// attempts is the state that the attempts of one embeddedCall share. See journal/decisions/repeated-calls.md.
type attempts struct {
	effect callEffect
	// id is that of the last attempt, or zero.
	id record.RequestID
	// ambiguous, unless nil, is the failure of an attempt that may have been applied, or may still be.
	ambiguous error
}

// prepareRequest adds the ID for a node of minorVersion. That is a new one until an attempt is ambiguous, so that it
// does not expire during an outage.
func (a *attempts) prepareRequest(request *wire.HTTPRequest, minorVersion int) error {
	switch {
	case a.effect != effectPoll && a.effect != effectChange:
	case minorVersion < wire.RequestIDMinorVersion && a.ambiguous == nil:
		a.id = record.RequestID{}
	case minorVersion < wire.RequestIDMinorVersion:
		if a.effect == effectChange {
			return errNoRequestIDs
		}
	case a.ambiguous == nil:
		a.id = record.RequestID(NewRequestID())
		request.ID = a.id
	default:
		request.ID, request.IsRepeat = a.id, true
	}
	return nil
}

// recordSendFailure takes the error of a request that was sent, and got no complete HTTP reply.
func (a *attempts) recordSendFailure(err error) {
	if failure := record.ConvertError(err); isTransient(failure) && failure.Code != record.CodeBufferFull {
		a.ambiguous = err
	}
}

// recordReply takes the error of an HTTP reply, or nil, and returns the one that counts.
func (a *attempts) recordReply(err error) error {
	switch {
	case a.effect == effectPoll && a.ambiguous != nil && errors.Is(err, ErrRequestExpired):
		// No earlier attempt can create the group any more.
		a.ambiguous = nil
		return record.Errorf(record.CodeUnavailable, "the request ID of the poll has expired")
	case errors.Is(err, ErrOutcomeUnknown):
		a.ambiguous = err
	}
	return err
}

// mayRepeat is false if a node of an earlier release may still apply the call, even after a repeat has succeeded.
func (a *attempts) mayRepeat() bool {
	return a.effect != effectChange || a.ambiguous == nil || a.id != record.RequestID{}
}

// explainFailure keeps the error of a whole call from saying that nothing was applied, unless that is certain. A failed
// condition is logged under the request ID, and so settles all attempts.
func (a *attempts) explainFailure(err error) error {
	if err == nil || a.ambiguous == nil || a.effect < effectStep ||
		errors.Is(err, ErrConditionFailed) || isTransient(record.ConvertError(err)) {
		return err
	}
	return wrapFailure(err, record.CodeOutcomeUnknown, "%v; an earlier attempt may have been applied: %v",
		record.ConvertError(err), record.ConvertError(a.ambiguous))
}
