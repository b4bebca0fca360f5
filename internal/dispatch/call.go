package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// RequestHeaderBytes precede the body in a request frame: the frame header and the call ID.
	RequestHeaderBytes = wire.HeaderBytes + 8
	// requestIDRenewalAge leaves most of an ID's lifetime for resolving an ambiguous attempt.
	requestIDRenewalAge = record.RequestIDLifetime / 6
)

var errDeadline = context.DeadlineExceeded

// Request is the part of a Call that the caller sets.
type Request struct {
	// Frame is the encoded request, with any call ID. A call without one finishes when a node has
	// answered a new request for routes.
	Frame []byte
	// Identity, unless empty, is equal for the reads that one reply can answer.
	Identity []byte
	// ShardHash selects the shard: an account's hash, or a shard's index.
	ShardHash uint64
	// Node, unless nil, gets one attempt of the call whatever the routes say. Such a call waits for no credit.
	Node     *Link
	Deadline time.Duration
	// ClusterID, unless empty, is the only cluster that may get the call. It fails once the Dispatcher has left that.
	ClusterID string
	// DriverState belongs to the Driver.
	DriverState any

	// IsMutation marks a call whose unanswered attempt leaves the outcome unknown.
	IsMutation bool
	// HasGeneratedID allows a new request ID for a write that no attempt can have applied.
	HasGeneratedID bool
	// IsCancelable marks a call whose node is told when an attempt is given up.
	IsCancelable bool
	// IsLongPoll marks a call that its node may hold, so that silence means nothing.
	IsLongPoll bool
	// IsTimed asks for Result.Timing.
	IsTimed bool
	// IsFailFast marks a call that fails with CodeBufferFull instead of waiting for the end of an overload.
	IsFailFast bool
	// IsBounded marks a call that fails if it would exceed Config.MaxPendingBytes.
	IsBounded bool
}

// Result is the outcome of a Call.
type Result struct {
	// Body aliases the input of HandleInput, unless IsShared.
	Body []byte
	// Timelines turn the positions in Body into revisions.
	Timelines record.Timelines
	// IsShared says that other calls have the same Body.
	IsShared bool
	// Failure is nil after a success. It has CodeOutcomeUnknown if any attempt may have been applied.
	Failure *record.Error
	// Cause is the deadline, cancellation or Close that ended the call, or nil.
	Cause  error
	Timing wire.Timing
}

type callState uint8

const (
	detached callState = iota
	queued
	sent
	backingOff
	due
	sharing
	finished
)

// Call is one request with all its attempts.
type Call struct {
	Request

	state callState
	// isAmbiguous is set for good once an attempt of a mutation has ended with no definite reply.
	isAmbiguous bool
	// isBacklog marks a call that has waited for a failover, or only for the client's first routes. Such a backlog
	// is finite, and so no overload.
	isBacklog, hasAwaitedFailover bool
	// isLeader marks a call that sharedReads counts under identityHash.
	isLeader     bool
	identityHash uint64
	// isLateLeader marks a leader that promoteRead has taken from the newest waiting reads.
	isLateLeader bool
	// pendingWriteCount is the counter of Dispatcher.pendingWriteCounts that includes the call, or nil.
	pendingWriteCount *int
	// link holds the call in its slot with slotIndex, unless it is detached or finished.
	link      *Link
	slotIndex int
	// cost is the credit that an attempt uses. It also stands for the call's memory.
	cost        int64
	sequence    uint64
	submittedAt time.Duration
	// attempt describes the last transmission.
	attempt attempt
	// lastFailure is why the last attempt failed, or nil.
	lastFailure *record.Error
	// budget is that of the last refusal on this link, or nil. The first was at refusedSince.
	refusedSince time.Duration
	budget       *retryBudget
	// overloadDeadline, unless 0, ends the wait of a fail-fast call that this link's node has refused as overload.
	overloadDeadline time.Duration
	// lane and laneIndex are the call's position in a fairQueue.
	lane      *lane
	laneIndex int

	Result
}

// attempt is a transmission. Its totals are those of the connection, and include it.
type attempt struct {
	callID                            uint64
	totalCount, totalCost, totalBytes int64
	// answeredCost is the totalCost that the node had answered at sentAt.
	answeredCost int64
	sentAt       time.Duration
	// lastSequence is that of the newest call that had been submitted.
	lastSequence uint64
}

// isRouted reports whether the call goes to the owner of a shard.
func (call *Call) isRouted() bool { return call.Node == nil && len(call.Frame) > 0 }

func (d *Dispatcher) finish(call *Call) {
	if call.link != nil {
		call.link.detach(call)
	}
	call.state = finished
	if call.Node != nil && call == call.Node.routeRequest {
		d.handleRouteReply(call)
		return
	}
	if call.pendingWriteCount != nil {
		*call.pendingWriteCount--
	}
	if call.isLeader {
		d.replaceLeader(call)
	}
	d.driver.Finish(call)
}

// fail finishes a call of link with the error that is true of all its attempts.
func (d *Dispatcher) fail(call *Call, link *Link, cause error) {
	if call.state == sent {
		link.abandonAttempt(call)
	}
	var failure record.Error
	if call.lastFailure != nil {
		failure = *call.lastFailure
	} else {
		failure = *d.explainDelay(call, link)
	}
	switch {
	case call.isAmbiguous:
		failure = *record.Errorf(record.CodeOutcomeUnknown, "the request may have been applied: %s", failure.Message)
	case failure.Code == record.CodeNotOwner || failure.Code == record.CodeOutcomeUnknown:
		failure.Code = record.CodeUnavailable
	}
	call.Failure, call.Cause = &failure, cause
	d.finish(call)
}

// explainDelay says why a call that no node has refused is still pending.
func (d *Dispatcher) explainDelay(call *Call, link *Link) *record.Error {
	switch {
	case link == d.sharedReads.waiting:
		return d.explainDelay(call, d.findLink(call))
	case link.isRetired:
		return record.Errorf(record.CodeUnavailable, "%s has left the cluster", link.Endpoint)
	case link.failure != nil:
		return record.Errorf(record.CodeUnavailable, "%s", link.failure.Message)
	case call.IsLongPoll && link.phase == connected && !link.IsSilent():
		return record.Errorf(record.CodeUnavailable, "%s still held the call, which waits for a change", link.Endpoint)
	case link != d.unrouted:
		return record.Errorf(record.CodeUnavailable, "%s has not replied", link.Endpoint)
	case d.hasRoutes() && call.isRouted():
		return record.Errorf(record.CodeUnavailable, "shard %d has no owner", d.selectShard(call))
	default:
		return cmp.Or(d.search.failure, record.Errorf(record.CodeUnavailable, "no node has replied"))
	}
}

// maybeRenewRequestID replaces a generated ID, if no attempt can have used it. It does so if the ID has grown old, or
// if an owner requires a timestamp that is later by minAdvance, which may be in the future.
func (d *Dispatcher) maybeRenewRequestID(call *Call, minAdvance time.Duration) bool {
	if !call.HasGeneratedID || call.isAmbiguous {
		return false
	}
	id, renewed := (*record.RequestID)(call.Frame[RequestHeaderBytes:]), d.config.NewRequestID()
	if minAdvance > 0 {
		renewed = renewed.WithTimeMs(max(renewed.TimeMs(), id.TimeMs()+minAdvance.Milliseconds()))
	} else if renewed.TimeMs()-id.TimeMs() < requestIDRenewalAge.Milliseconds() {
		return false
	}
	*id = renewed
	return true
}
