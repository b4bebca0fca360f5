package record

import (
	"fmt"
	"regexp"
)

// BackfillMarkerCollection has the absent keys that a backfill deletes to recognize its own writes. The history keeps
// no request IDs, so only such a marker tells a write whose reply is missing from an equal one of a user.
const BackfillMarkerCollection = "$qshard.import"

// backfillMarkerKey has the backfill's time and a number.
var backfillMarkerKey = regexp.MustCompile(`^\d{16}-[0-9a-f]{16}$`)

// FormatMarkerKey returns the key of a marker of the backfill with the time sinceUs.
func FormatMarkerKey(sinceUs int64, number uint64) string {
	return fmt.Sprintf("%016d-%016x", sinceUs, number)
}

// FormatDeletionMarkerKey returns the key of the marker in a backfill's account deletions. One key is enough, because
// only the last deletion of an account matters.
func FormatDeletionMarkerKey(sinceUs int64) string { return FormatMarkerKey(sinceUs, 0) }

// hasMarkerName reports whether no record can have the name, so that its delete changes nothing.
func (o *Operation) hasMarkerName() bool {
	return string(o.Collection) == BackfillMarkerCollection && backfillMarkerKey.Match(o.Key)
}

func (o *Operation) isMarker() bool { return o.Delete && o.hasMarkerName() }

func (w *Write) hasOnlyMarker() bool {
	for _, operation := range w.Operations() {
		return w.OperationCount == 1 && operation.isMarker()
	}
	return false
}
