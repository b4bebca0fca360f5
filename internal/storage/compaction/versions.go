package compaction

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxBufferedVersionBytes bounds the new version rows of one account that a step holds uncompressed.
const maxBufferedVersionBytes = 4 << 20

// Output receives the rows of one table. It must copy what it keeps of them.
type Output interface {
	Add(*row.Row)
	AddContinuedAccount(*row.Row)
}

// accountWriter passes the kept rows of a step to its tables. A replaced row is met among its account's
// records but sorts after them, so it waits in a buffer. It goes to the overflow table if the buffer
// fills, or the step ends within the account.
type accountWriter struct {
	main, overflow accountOutput
	account        row.Row
	versions       []row.Row
	versionBytes   int64
	isSeekable     bool
}

// accountOutput knows whether its table has the row of the current account.
type accountOutput struct {
	Output
	hasAccount bool
}

func (o *accountOutput) addRow(account, next *row.Row) {
	if !o.hasAccount {
		o.AddContinuedAccount(account)
		o.hasAccount = true
	}
	o.Add(next)
}

// addAccount begins an account. One that began before the step is written only if a row of it is.
func (w *accountWriter) addAccount(account *row.Row, isContinued bool) {
	w.flushVersions(&account.Key)
	w.account.Set(&account.Key)
	w.account.Revision, w.account.DeletionIndex = account.Revision, account.DeletionIndex
	w.main.hasAccount, w.overflow.hasAccount = !isContinued, false
	if !isContinued {
		w.main.Add(account)
	}
}

func (w *accountWriter) addRow(next *row.Row) {
	if next.IsVersion() || next.IsResults() {
		w.flushVersions(&next.Key)
	}
	w.main.addRow(&w.account, next)
}

func (w *accountWriter) addReplacedRow(next *row.Row, replacement record.Position) {
	version := row.Row{
		Key: next.GetVersionKey(replacement, w.isSeekable), Value: bytes.Clone(next.Value), Revision: next.Revision,
		ExpiresAtMs: next.ExpiresAtMs, IsExpiry: next.IsExpiry,
	}
	version.Account = w.account.Account
	w.versions = append(w.versions, version)
	w.versionBytes += estimateRowBytes(&version)
	if w.versionBytes >= maxBufferedVersionBytes {
		w.spillVersions()
	}
}

// finish writes all buffered rows. end is the exclusive end of the main table's key range.
func (w *accountWriter) finish(end *row.Key) {
	w.flushVersions(end)
	w.spillVersions()
}

// flushVersions writes the buffered rows before end to the main table.
func (w *accountWriter) flushVersions(end *row.Key) {
	for len(w.versions) > 0 && w.versions[0].Compare(end) < 0 {
		w.main.addRow(&w.account, &w.versions[0])
		w.versionBytes -= estimateRowBytes(&w.versions[0])
		w.versions = w.versions[1:]
	}
}

// spillVersions writes all buffered rows to the overflow table.
func (w *accountWriter) spillVersions() {
	for index := range w.versions {
		w.overflow.addRow(&w.account, &w.versions[index])
	}
	w.versions, w.versionBytes = nil, 0
}
