package httpapi

import (
	"slices"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

// checkScope refuses a route for data outside the token's scope. The gateway forwards with the node key, so no owner
// checks again. A route covers all that its path leaves open, unless its handler checks the scope.
func (x *exchange) checkScope(route *route) *record.Error {
	hasAccount := slices.Contains(route.segments, "{account}")
	switch scope := &x.grant.Scope; {
	case !scope.IsRestricted() || route.permission&security.PermissionData == 0:
		return nil
	case route.isScopeInBody && hasAccount:
		return scope.CheckAccount(x.account)
	case route.isScopeInBody:
		return nil
	case slices.Contains(route.segments, "{collection}"):
		return scope.CheckCollection(x.account, x.collection)
	case hasAccount:
		return scope.CheckAllCollections(x.account)
	default:
		return scope.CheckAllData()
	}
}

func (x *exchange) checkOperations(operations []client.Operation) error {
	for index := range operations {
		if failure := x.grant.CheckCollection(x.account, operations[index].Collection); failure != nil {
			return failure
		}
	}
	return nil
}
