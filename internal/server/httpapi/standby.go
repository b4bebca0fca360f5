package httpapi

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

const allowStaleParameter = "allow_stale"

// readsAccounts reports whether a route returns what a standby may serve as a stale read.
func readsAccounts(pattern string, permission security.Permission) bool {
	return permission == security.PermissionRead && pattern != "/v1/top" && !strings.HasSuffix(pattern, "/erasure")
}

// checkStandby refuses a read that has not asked for a stale result, since the server's client asks for all. So does a
// request for a group, which begins with a read of its state. The owners refuse the other requests for data themselves.
func (s *server) checkStandby(x *exchange, r *route) error {
	if slices.Contains(r.segments, "{group}") && s.isStandby() {
		return record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0,
			"this cluster is a standby, and serves no consumer groups")
	}
	if !slices.Contains(r.parameters, allowStaleParameter) {
		return nil
	}
	allowsStale, err := x.parseBoolean(allowStaleParameter)
	if err == nil && !allowsStale && s.isStandby() {
		return record.NewRefusal(record.CodePermissionDenied, record.CauseNotPrimary, 0,
			"this cluster is a standby, and serves a read only with allow_stale=true")
	}
	return err
}

func (s *server) isStandby() bool { return s.GetCluster != nil && s.GetCluster().IsStandby }
