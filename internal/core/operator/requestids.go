package operator

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// CheckRequest returns the outcome that m has for the request id, unless that isNew.
func CheckRequest(m *clustermap.Map, id record.RequestID) (isNew bool, failure *record.Error) {
	switch m.Requests.GetState(id) {
	case clustermap.RequestRefused:
		return false, record.Errorf(record.CodeInvalidArgument, "the controller has refused the request")
	case clustermap.RequestExpired:
		return false, record.Errorf(record.CodeRequestExpired,
			"the request ID is older than those that the cluster map remembers; check the clock of its sender")
	default:
		return m.Requests.GetState(id) == clustermap.RequestNew, nil
	}
}

func isLogged(asked status.Request) bool {
	return asked.ID != record.RequestID{} && asked.Action != status.ActionDeclareDead
}

// updateLogged takes the outcome of a request with an ID only from the map's log. The node's state would not do: this
// map may be outdated, and an attempt that the log lacks could still apply.
func (q *Requests) updateLogged(r *request) (isComplete bool, failure *record.Error) {
	isNew, failure := CheckRequest(q.current, r.id)
	member := q.current.FindNode(r.outcome.Node)
	switch {
	case failure == nil:
	case failure.Code == record.CodeRequestExpired && r.isRelayed:
		failure = record.Errorf(record.CodeOutcomeUnknown, "later requests have displaced its outcome from the map")
	case failure.Code == record.CodeInvalidArgument && member != nil:
		if reason := membership.CheckDrain(q.current, member); reason != nil {
			failure = reason
		}
	}
	return !isNew, failure
}
