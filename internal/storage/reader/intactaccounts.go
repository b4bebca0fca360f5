package reader

import (
	"bytes"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// accountRange includes both of its bounds.
type accountRange struct{ first, last []byte }

// accountDamage records the parts of one run that a QueryIntactAccounts has skipped. A nil one skips nothing.
type accountDamage struct {
	// lostTables are known to be damaged. Any other table that the bucket lacks may merely have been replaced.
	lostTables []table.ID
	ranges     []accountRange
}

// skipRange records the accounts from first through last if err is damage. It returns any other err.
func (d *accountDamage) skipRange(err error, first, last []byte) error {
	if d == nil {
		return err
	}
	missing, isMissing := errors.AsType[*MissingTableError](err)
	if record.IsCorruption(err) || isMissing && slices.Contains(d.lostTables, missing.ID) {
		d.ranges = append(d.ranges, accountRange{bytes.Clone(first), bytes.Clone(last)})
		return nil
	}
	return err
}

func (d *accountDamage) coversAccount(account []byte) bool {
	return d != nil && slices.ContainsFunc(d.ranges, func(skipped accountRange) bool {
		return bytes.Compare(skipped.first, account) <= 0 && bytes.Compare(account, skipped.last) <= 0
	})
}

// accountLayer iterates over the account rows of the memtables or of one run.
type accountLayer struct {
	rows   row.Iterator
	damage *accountDamage
	// A merge has read at most one row of each input beyond the account that it returns.
	previousAccount, currentAccount []byte
}

func (l *accountLayer) Next() (*row.Row, error) {
	next, err := l.rows.Next()
	if next != nil {
		l.previousAccount, l.currentAccount = l.currentAccount, append(l.previousAccount[:0], next.Account...)
	}
	return next, err
}

type intactAccounts struct {
	merged row.Iterator
	layers []*accountLayer
}

// mergeIntactAccounts merges layers, which has the newest first. It omits each row that a skipped one may replace.
func mergeIntactAccounts(layers []*accountLayer) row.Iterator {
	inputs := make([]row.Iterator, len(layers))
	for index, l := range layers {
		inputs[index] = l
	}
	return &intactAccounts{row.Merge(inputs, false), layers}
}

func (a *intactAccounts) Next() (*row.Row, error) {
	for {
		if next, err := a.merged.Next(); next == nil || a.isIntact(next.Account) {
			return next, err
		}
	}
}

func (a *intactAccounts) isIntact(account []byte) bool {
	for _, l := range a.layers {
		if bytes.Equal(account, l.currentAccount) || bytes.Equal(account, l.previousAccount) {
			break
		}
		if l.damage.coversAccount(account) {
			return false
		}
	}
	return true
}
