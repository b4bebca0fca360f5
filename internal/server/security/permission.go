// Package security generates a cluster's credentials and decides what a connection or an HTTP
// request may do.
//
// Nodes prove their identity with a certificate and clients with a bearer token. No token grants
// PermissionPeer, so a client can never take part in replication.
package security

import (
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Permission is a set of operations.
type Permission uint16

const (
	// PermissionRead permits reading records and listing accounts.
	PermissionRead Permission = 1 << iota
	// PermissionWrite permits writing and deleting records.
	PermissionWrite
	// PermissionAdmin permits draining a node and declaring one dead.
	PermissionAdmin
	// PermissionPeer permits the protocol between nodes.
	PermissionPeer
	// PermissionMonitor permits reading status, placement and metrics. Every token has it.
	PermissionMonitor
	// PermissionChanges permits reading the change stream.
	PermissionChanges
	// PermissionDeleteAccount permits deleting accounts.
	PermissionDeleteAccount
	// PermissionRollBack permits returning accounts to a past state.
	PermissionRollBack
	// PermissionStop permits a standby to stop the cluster permanently, for a switchover.
	PermissionStop

	// PermissionData has the permissions that a Scope restricts.
	PermissionData = PermissionRead | PermissionWrite | PermissionChanges | PermissionDeleteAccount | PermissionRollBack
	// PermissionAll is what a node has, and what everyone has in a cluster without credentials.
	PermissionAll = PermissionData | PermissionStop | PermissionAdmin | PermissionPeer | PermissionMonitor
)

// permissionNames is indexed by bit number.
var permissionNames = [...]string{
	"read", "write", "admin", "peer", "monitor", "changes", "delete-account", "rollback", "stop",
}

// Has reports whether p includes all of required.
func (p Permission) Has(required Permission) bool { return p&required == required }

// Require returns a permission_denied error unless p includes all of required.
func (p Permission) Require(required Permission) *record.Error {
	if p.Has(required) {
		return nil
	}
	return record.Errorf(record.CodePermissionDenied, "the token lacks the %s permission", required&^p)
}

// SelectForErasure returns what p needs to ask about an erasure. Whoever may delete an account may wait for that.
func (p Permission) SelectForErasure() Permission {
	if p.Has(PermissionDeleteAccount) {
		return PermissionDeleteAccount
	}
	return PermissionRead
}

// String returns the names of the permissions, joined by "+".
func (p Permission) String() string {
	var names []string
	for bit, name := range permissionNames {
		if p.Has(1 << bit) {
			names = append(names, name)
		}
	}
	if names == nil {
		return "none"
	}
	return strings.Join(names, "+")
}

// Role names a kind of token.
type Role string

// A writer can also read, because conditional writes depend on revisions that it has read. An
// administrator has no access to data.
const (
	RoleRead    Role = "read"
	RoleWrite   Role = "write"
	RoleAdmin   Role = "admin"
	RoleMonitor Role = "monitor"
)

var rolePermissions = map[Role]Permission{
	RoleRead:    PermissionMonitor | PermissionRead | PermissionChanges,
	RoleWrite:   PermissionMonitor | PermissionData,
	RoleAdmin:   PermissionMonitor | PermissionAdmin,
	RoleMonitor: PermissionMonitor,
}
