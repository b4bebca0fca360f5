package reader

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxDueCount bounds the keys of a DueError.
const maxDueCount = 1000

// DueError reports that a read has met records whose expiry has passed. A record is absent only once the log has its
// delete, so the caller deletes them and reads again. See journal/decisions/expiry.md.
type DueError struct {
	Keys []row.Key
	// LastExpiryMs is the highest expiry among them.
	LastExpiryMs int64
}

func (e *DueError) Error() string { return fmt.Sprintf("%d records have expired", len(e.Keys)) }

// GetFirstExpiryMs returns the time at which the page of the last View.AppendPage becomes wrong without a write, or 0.
func (s *Source) GetFirstExpiryMs() int64 { return s.firstExpiryMs }

// skipDueRecord collects the record for one DueError. A read that cannot block leaves that to a task.
func (w *pageWriter) skipDueRecord(next *row.Row) error {
	switch {
	case !w.source.canBlock():
		return ErrWouldBlock
	case w.DeletedDueCount > 0:
		w.DeletedDueCount--
		return nil
	case w.due == nil:
		w.due = new(DueError)
	}
	w.due.Keys, w.due.LastExpiryMs = append(w.due.Keys, next.Clone()), max(w.due.LastExpiryMs, next.ExpiresAtMs)
	if len(w.due.Keys) >= maxDueCount {
		return w.due
	}
	return nil
}
