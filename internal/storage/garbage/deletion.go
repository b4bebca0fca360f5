package garbage

import (
	"slices"
	"time"
)

// deletion is one attempt to delete the first tables of an Owner. An Owner has at most one at a time.
type deletion struct {
	owner  *Owner
	state  OwnerState
	tables []queuedTable
	// guard is nil if no table needs one. permit and guardErr are its results.
	guard    Guard
	permit   Permit
	guardErr error
}

// newDeletion takes up to maxCount tables that were queued by maxQueuedAt. It returns nil if there is none.
func newDeletion(owner *Owner, maxQueuedAt time.Duration, maxCount int) *deletion {
	if maxCount == 0 {
		return nil
	}
	state, count := owner.GetState(), 0
	for count < min(len(owner.tables), maxCount) && owner.tables[count].queuedAt <= maxQueuedAt &&
		(state != OwnerUnconfirmed || owner.tables[count].isUncommitted) {
		count++
	}
	if count == 0 {
		return nil
	}
	d := &deletion{owner: owner, state: state, tables: slices.Clone(owner.tables[:count])}
	// The last table has the latest version.
	for _, queued := range slices.Backward(d.tables) {
		if state == OwnerCurrent && !queued.isUncommitted {
			d.guard = owner.NewGuard(queued.version)
			break
		}
	}
	return d
}

// tableAction is what a deletion does with a table.
type tableAction uint8

const (
	actionDelete tableAction = iota
	// actionLeave drops it from the queue, and leaves it in the bucket.
	actionLeave
	// actionRetry keeps it in the queue.
	actionRetry
)

func (d *deletion) getAction(queued queuedTable) tableAction {
	switch {
	case d.state == OwnerCorrupt:
		return actionLeave
	case queued.isUncommitted:
		return actionDelete
	case d.state != OwnerCurrent || d.permit.IsRefused:
		return actionLeave
	case d.guard == nil || queued.version.Compare(d.permit.Version) <= 0:
		return actionDelete
	}
	return actionRetry
}

func (d *deletion) appendKeys(keys []string) []string {
	keys = append(keys, d.permit.Keys...)
	for _, queued := range d.tables {
		if d.getAction(queued) == actionDelete {
			keys = append(keys, queued.id.ObjectKey())
		}
	}
	return keys
}

// removeTables follows a successful DELETE.
func (d *deletion) removeTables(stats *Stats) {
	var remaining []queuedTable
	for _, queued := range d.tables {
		switch d.getAction(queued) {
		case actionDelete:
			stats.DeletedCount++
		case actionLeave:
			stats.LeftCount++
		case actionRetry:
			remaining = append(remaining, queued)
		}
	}
	owner := d.owner
	owner.tables, owner.Deleted = append(remaining, owner.tables[len(d.tables):]...), owner.Queued
	if len(owner.tables) > 0 {
		owner.Deleted = owner.tables[0].number
	}
}
