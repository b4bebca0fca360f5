package security

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CheckStream admits a request for the changes that pass filter. Losses name no account, and an import or an export
// of the past must check for them, so any token that reads or writes may have those.
func (g *Grant) CheckStream(filter *change.Filter) *record.Error {
	if filter.IsForLosses() && g.Permission&(PermissionRead|PermissionWrite) != 0 {
		return nil
	}
	if failure := g.Permission.Require(PermissionChanges); failure != nil || filter.IsForLosses() {
		return failure
	}
	if !strings.HasPrefix(filter.AccountPrefix, g.AccountPrefix) {
		return record.Errorf(record.CodePermissionDenied,
			"the token is limited to accounts that begin with %q, so its stream needs such an account_prefix",
			g.AccountPrefix)
	}
	isOutside := func(collection string) bool { return !slices.Contains(g.Collections, collection) }
	if len(g.Collections) > 0 && (len(filter.Collections) == 0 || slices.ContainsFunc(filter.Collections, isOutside)) {
		return record.Errorf(record.CodePermissionDenied,
			"the token is limited to the collections %.100q, so its stream needs collections from those", g.Collections)
	}
	return nil
}
