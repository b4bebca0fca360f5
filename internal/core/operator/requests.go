// Package operator holds the drains, their ends, the declarations of death and the acknowledgements of losses that a
// node has accepted. Each travels to the controller in the node's reports until the map shows its outcome. The package
// performs no I/O.
package operator

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// RequestLifetime keeps a request that could not be applied from surprising anyone later.
	RequestLifetime = 30 * time.Second
	maxPendingCount = 256
)

// Config configures Requests.
type Config struct {
	Self clustermap.Identity
	Now  func() time.Duration
	// ListReports returns the reports that this process receives.
	ListReports func() nodereport.Set
	// IsResponsive and IsSuspected describe the link to a process. Both are false for one that is not watched.
	IsResponsive, IsSuspected func(clustermap.Incarnation) bool
	// IsFenced reports whether a member can hold no lease, even if it runs.
	IsFenced func(clustermap.Incarnation) bool
	// GetMapReadTime returns the start of the last read of the bucket whose map is adopted.
	GetMapReadTime func() time.Duration
	// RequestReport follows each change to what a report must carry.
	RequestReport func()
}

// Requests has a node's pending requests. All methods run on the event loop.
type Requests struct {
	config          Config
	current         *clustermap.Map
	pending         []*request
	acknowledgement lossAcknowledgement
}

// Reply receives the outcome of a drain or a declaration. If failure is nil, the map shows it.
type Reply func(outcome status.Declaration, failure *record.Error)

// request is a drain, its end, or a declaration of death.
type request struct {
	action status.Action
	// id is zero unless the map logs the request. isRelayed says that a report has had it.
	id        record.RequestID
	isRelayed bool
	isForced  bool
	reply     Reply
	outcome   status.Declaration
	expiresAt time.Duration
	// pending has the members whose change the map lacks.
	pending []clustermap.Incarnation
	// relayed has the members that a report has asked to declare dead.
	relayed []clustermap.Incarnation
	// returned has those of them whose declaration was withdrawn, the last at returnedAt.
	returned   []clustermap.Incarnation
	returnedAt time.Duration
}

// New returns Requests without any. SetMap must precede all other calls.
func New(config Config) *Requests { return &Requests{config: config} }

// SetMap follows the node's map.
func (q *Requests) SetMap(current *clustermap.Map) {
	q.current = current
	q.Update()
}

// SelectMembers returns the members that asked applies to, or its refusal. The end of a drain applies to an ID alone.
func (q *Requests) SelectMembers(asked status.Request) ([]*clustermap.Member, *record.Error) {
	switch newest := q.current.FindNode(asked.Node); {
	case isLogged(asked) && q.current.Requests.GetState(asked.ID) != clustermap.RequestNew:
		// A repeat gets the first outcome, whatever has happened to the node since.
		if newest == nil || asked.Action != status.ActionDrain {
			return nil, nil
		}
		return []*clustermap.Member{newest}, nil
	case newest == nil && (asked.Action != status.ActionUndrain || !q.isDrained(asked.Node)):
		return nil, record.Errorf(record.CodeNotFound, "node %.64q is not in the cluster", asked.Node)
	case len(q.pending) >= maxPendingCount:
		return nil, record.Errorf(record.CodeUnavailable, "%d drains and declarations wait for the cluster map",
			len(q.pending))
	case asked.Action == status.ActionDrain:
		return []*clustermap.Member{newest}, membership.CheckDrain(q.current, newest)
	case asked.Action == status.ActionUndrain && q.isDrained(asked.Node) &&
		q.current.ClusterVersion < clusterversion.V5:
		return nil, record.Errorf(record.CodeInvalidArgument,
			"before 'qshard finalize-upgrade', only a restart ends the drain of %s", asked.Node)
	case asked.Action == status.ActionUndrain:
		return nil, nil
	default:
		return q.listDeclarable(newest, asked)
	}
}

// Start applies asked to members, which SelectMembers has returned. It leads to exactly one call of reply.
func (q *Requests) Start(
	asked status.Request, receivedAt time.Duration, members []*clustermap.Member, impact status.Impact, reply Reply,
) {
	r := &request{action: asked.Action, isForced: asked.Force, reply: reply, expiresAt: receivedAt + RequestLifetime}
	if r.outcome.Impact = impact; isLogged(asked) {
		r.id = asked.ID
	}
	for _, member := range members {
		if asked.DryRun {
			r.outcome.Incarnations = append(r.outcome.Incarnations, uint64(member.Incarnation))
		} else {
			r.pending = append(r.pending, member.Incarnation)
		}
	}
	if !q.maybeComplete(r) {
		q.pending = append(q.pending, r)
		q.config.RequestReport()
	}
}

// Update replies to the requests that have an outcome or have expired.
func (q *Requests) Update() { q.pending = slices.DeleteFunc(q.pending, q.maybeComplete) }

func (q *Requests) maybeComplete(r *request) bool {
	var failure *record.Error
	var isComplete bool
	switch {
	case r.id != record.RequestID{}:
		isComplete, failure = q.updateLogged(r)
	case r.action == status.ActionDrain:
		failure = q.updateDrain(r)
		isComplete = len(r.pending) == 0
	case r.action == status.ActionUndrain:
		isComplete = !q.isDrained(r.outcome.Node)
	default:
		failure = q.updateDeclaration(r)
		isComplete = len(r.pending) == 0 && q.isWithdrawalFinal(r)
	}
	switch {
	case failure != nil:
	case isComplete:
		r.outcome.IsDropped = r.outcome.IsDropped || len(r.returned) > 0
	case q.config.Now() > r.expiresAt:
		failure = record.Errorf(record.CodeOutcomeUnknown, "the request %q for %s is not in the cluster map after %v",
			r.action, r.outcome.Node, RequestLifetime)
	default:
		return false
	}
	r.reply(r.outcome, failure)
	q.config.RequestReport()
	return true
}

// updateDrain returns the controller's reason to refuse r, which the map then shows too.
func (q *Requests) updateDrain(r *request) *record.Error {
	for _, id := range r.pending {
		member := q.current.FindMember(id)
		if member != nil && (!member.IsDecommissioned ||
			q.current.ClusterVersion >= clusterversion.V5 && !slices.Contains(q.current.DrainedIDs, member.ID)) {
			return membership.CheckDrain(q.current, member)
		}
	}
	r.pending = nil
	return nil
}

// isDrained reports whether the present or the next process of a node would get no shards.
func (q *Requests) isDrained(id string) bool {
	newest := q.current.FindNode(id)
	return slices.Contains(q.current.DrainedIDs, id) ||
		newest != nil && newest.IsDecommissioned && newest.State != clustermap.Dead
}

// AddTo adds the pending requests to report.
func (q *Requests) AddTo(report *nodereport.Report) {
	q.Update()
	for _, r := range q.pending {
		switch {
		case r.id != record.RequestID{}:
			r.isRelayed = true
			report.DrainRequests = append(report.DrainRequests,
				nodereport.DrainRequest{ID: r.id, Node: r.outcome.Node, IsUndrain: r.action == status.ActionUndrain})
		case r.action == status.ActionDrain:
			report.Drain = append(report.Drain, r.pending...)
		case r.action == status.ActionUndrain:
			report.Undrain = append(report.Undrain, r.outcome.Node)
		default:
			q.addDeclaration(report, r)
		}
	}
}
