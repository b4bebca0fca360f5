package pull

import "github.com/wuhollow/qshard/internal/format/record"

// AllEndpoints is the address of every endpoint that a standby has of its source. They may lead to nodes that the
// source's routes lack. A request to it has no cursors, and its reply is ignored.
const AllEndpoints = ""

// IsCredentialRefusal reports whether a standby's request has failed since either cluster refuses the other's
// credentials. The source then runs, and no stop reaches it.
func IsCredentialRefusal(failure *record.Error) bool {
	return failure != nil && (failure.Code == record.CodeUnauthenticated || failure.Code == record.CodePermissionDenied)
}
