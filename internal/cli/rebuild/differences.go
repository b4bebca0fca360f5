package rebuild

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// expiryTolerance covers the clocks of the two clusters and of this machine. It only decides whether an account is
// named as damaged.
const expiryTolerance = time.Minute

// comparison decides which of two states of each record of an account is the later.
type comparison struct {
	destination provenance
	now         time.Time
	// isDeletedAfter reports whether the damaged cluster, which lacks a record, has deleted it after a position.
	isDeletedAfter func(stored *client.Record, position record.Position) (bool, error)
	// hasLostWrites is set once the destination has the later state of a record.
	hasLostWrites bool
}

// listDifferences yields the operations that give restored the later records of current. Both are ordered by
// collection and key.
func (c *comparison) listDifferences(
	current, restored iter.Seq2[*client.Record, error],
) iter.Seq2[client.Operation, error] {
	return func(yield func(client.Operation, error) bool) {
		nextCurrent, stopCurrent := iter.Pull2(current)
		defer stopCurrent()
		nextRestored, stopRestored := iter.Pull2(restored)
		defer stopRestored()
		newer, newerErr, _ := nextCurrent()
		older, olderErr, _ := nextRestored()
		for newerErr == nil && olderErr == nil && (newer != nil || older != nil) {
			order := compareKeys(newer, older)
			switch {
			case order > 0:
				isDeleted, err := c.isDeleted(older)
				operation := client.Operation{Collection: older.Collection, Key: older.Key, Delete: true}
				if (isDeleted || err != nil) && !yield(operation, err) {
					return
				}
			case order < 0 && c.isAdded(newer), order == 0 && c.isReplaced(newer, older):
				if !yield(client.Operation{
					Collection: newer.Collection, Key: newer.Key, Value: newer.Value, ExpiresAt: newer.ExpiresAt,
				}, nil) {
					return
				}
			}
			if order <= 0 {
				newer, newerErr, _ = nextCurrent()
			}
			if order >= 0 {
				older, olderErr, _ = nextRestored()
			}
		}
		if err := errors.Join(newerErr, olderErr); err != nil {
			yield(client.Operation{}, err)
		}
	}
}

// isDeleted takes a record that only the destination has.
func (c *comparison) isDeleted(restored *client.Record) (bool, error) {
	isDeleted, err := c.isDeletedAfter(restored, c.destination.getSource(restored.Revision))
	c.hasLostWrites = c.hasLostWrites || !isDeleted && !c.isExpiring(restored)
	return isDeleted, err
}

// isAdded takes a record that only the damaged cluster has. The destination has deleted one that it once had.
func (c *comparison) isAdded(current *client.Record) bool {
	isLater := getPosition(current.Revision).IsAfter(c.destination.getCompleteSource())
	c.hasLostWrites = c.hasLostWrites || !isLater && !c.isExpiring(current)
	return isLater
}

// isReplaced is also true of a record that was written again with the same value, so that its revision does not go
// back.
func (c *comparison) isReplaced(current, restored *client.Record) bool {
	isLater := getPosition(current.Revision).IsAfter(c.destination.getSource(restored.Revision))
	isEqual := bytes.Equal(current.Value, restored.Value) && current.ExpiresAt.Equal(restored.ExpiresAt)
	c.hasLostWrites = c.hasLostWrites || !isLater && !isEqual
	return isLater
}

func (c *comparison) isExpiring(stored *client.Record) bool {
	return !stored.ExpiresAt.IsZero() && stored.ExpiresAt.Before(c.now.Add(expiryTolerance))
}

// compareKeys orders nil after all records.
func compareKeys(a, b *client.Record) int {
	switch {
	case a == nil:
		return 1
	case b == nil:
		return -1
	}
	return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.Key, b.Key))
}
