package security

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Grant is what one caller may do. It is immutable.
type Grant struct {
	// Name is that of the token. It is empty for a node, and in a cluster without credentials.
	Name       string
	Permission Permission
	Scope
}

// fullGrant is that of a node, and of everyone in a cluster without credentials.
var fullGrant, emptyGrant = &Grant{Permission: PermissionAll}, &Grant{}

// Equal reports whether both grants exist, and permit the same under the same name.
func (g *Grant) Equal(other *Grant) bool {
	return g != nil && other != nil && g.Name == other.Name && g.Permission == other.Permission &&
		g.hasSameScope(other)
}

func (g *Grant) hasSameScope(other *Grant) bool {
	return g.AccountPrefix == other.AccountPrefix && slices.Equal(g.Collections, other.Collections)
}

// Scope is the data that a token reaches. The zero value is all data.
type Scope struct {
	AccountPrefix string `json:"accounts,omitempty"`
	// Collections, unless empty, are the only ones, in sorted order.
	Collections []string `json:"collections,omitempty"`
}

// IsRestricted reports whether any data is outside the scope.
func (s *Scope) IsRestricted() bool { return s.AccountPrefix != "" || len(s.Collections) > 0 }

// CheckAccount admits a request that reveals only the existence and the revision of account.
func (s *Scope) CheckAccount(account string) *record.Error {
	if strings.HasPrefix(account, s.AccountPrefix) {
		return nil
	}
	return record.Errorf(record.CodePermissionDenied,
		"the token is limited to accounts that begin with %q, and the account is %.200q", s.AccountPrefix, account)
}

// CheckCollection admits a request for the records of one collection.
func (s *Scope) CheckCollection(account, collection string) *record.Error {
	if _, isListed := slices.BinarySearch(s.Collections, collection); isListed || len(s.Collections) == 0 {
		return s.CheckAccount(account)
	}
	return record.Errorf(record.CodePermissionDenied,
		"the token is limited to the collections %.100q, and the collection is %.200q", s.Collections, collection)
}

// CheckAllCollections admits a request that covers a whole account.
func (s *Scope) CheckAllCollections(account string) *record.Error {
	if len(s.Collections) == 0 {
		return s.CheckAccount(account)
	}
	return record.Errorf(record.CodePermissionDenied,
		"the token is limited to the collections %.100q, and the request covers all of the account", s.Collections)
}

// CheckAllData admits a request that covers every account.
func (s *Scope) CheckAllData() *record.Error {
	if !s.IsRestricted() {
		return nil
	}
	return record.Errorf(record.CodePermissionDenied,
		"the token is limited to certain accounts or collections, and the request covers all accounts")
}
