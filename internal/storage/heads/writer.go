package heads

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// MaxHeadBytes bounds the values of one collection's head.
	MaxHeadBytes = 64 << 10
	// maxCutoffCount bounds a cutoff's count, and so the tombstones that a list checks it against.
	maxCutoffCount = 64
)

// RefillRowCount records are enough to fill a head and to place its new cutoff.
const RefillRowCount = table.MaxHeadRowCount + 1

// Refills maps a cutoff row to the RefillRowCount highest records below it, or to all if there are
// fewer, the highest first. They replace the records that were deleted from its head.
type Refills map[string][]record.Row

// GetRefillKey returns the key of a cutoff row in Refills.
func GetRefillKey(cutoff *row.Key) string { return string(row.AppendKey(nil, cutoff)) }

// Writer reduces rows to heads. Its input is one key range of a merge, with its tombstones, of either
// all runs or the recent runs and the previous heads.
type Writer struct {
	// Refills, which may be nil, must be from the manifest of the input.
	Refills Refills

	builder *table.Builder
	// cutoff has the open collection, and a name once a record of it is left out.
	cutoff      row.Row
	cutoffCount int
	// tombstoneCount counts those in the open collection, each of which may delete a record below
	// the previous cutoff.
	tombstoneCount int
	// isContinued is true if the next collection may have begun before the key range, and isPartial
	// if the open one may have.
	isContinued, isPartial bool

	// records is a ring of the collection's highest records so far, at the indexes [start, end).
	records                [table.MaxHeadRowCount + 1]row.Row
	start, end, valueBytes int
}

// NewWriter returns a Writer into a builder without rows.
func NewWriter(builder *table.Builder) *Writer {
	builder.UseHeadLayout()
	return &Writer{builder: builder}
}

// AddContinuedAccount takes the row of an account that began before the key range.
func (w *Writer) AddContinuedAccount(account *row.Row) {
	w.isContinued = true
	w.builder.AddContinuedAccount(account)
}

// Add takes the next row.
func (w *Writer) Add(next *row.Row) {
	if len(next.Collection) == 0 || bytes.Compare(next.Collection, row.MaxName) >= 0 {
		w.Finish()
		if next.IsAccount() && !next.IsDeletedAccount() {
			w.isContinued = false
			w.builder.Add(&row.Row{Key: next.Key, Revision: next.Revision})
		}
		return
	}
	if !bytes.Equal(next.Collection, w.cutoff.Collection) {
		w.Finish()
		w.cutoff.Set(&row.Key{Account: next.Account, Collection: next.Collection})
		w.cutoffCount, w.tombstoneCount, w.isPartial, w.isContinued = 0, 0, w.isContinued, false
	}
	switch {
	case next.IsTombstone:
		w.tombstoneCount++
	case IsCutoff(next):
		w.addCutoff(next)
	default:
		w.addRecord(next)
	}
}

func (w *Writer) addCutoff(previous *row.Row) {
	for w.start < w.end {
		w.dropLowest()
	}
	if !w.isPartial {
		if len(w.Refills) > 0 && w.refill(previous) {
			return
		}
		// The records that were just dropped may be new versions of those that previous counts.
		w.cutoffCount = max(w.cutoffCount, CountRecordsBelow(previous)-w.tombstoneCount)
	}
	w.cutoff.Name, w.cutoff.Revision = append(w.cutoff.Name[:0], previous.Name...), previous.Revision
}

// refill replaces a cutoff with the records below it, if they are known.
func (w *Writer) refill(previous *row.Row) bool {
	records, isKnown := w.Refills[GetRefillKey(&previous.Key)]
	if isKnown {
		w.cutoff.Name, w.cutoffCount = w.cutoff.Name[:0], 0
	}
	for _, next := range slices.Backward(records) {
		w.addRecord(&row.Row{Key: row.Key{Name: next.Key}, Value: next.Value, Revision: next.Revision})
	}
	return isKnown
}

func (w *Writer) getRecord(index int) *row.Row { return &w.records[index%len(w.records)] }

func (w *Writer) addRecord(next *row.Row) {
	kept := w.getRecord(w.end)
	kept.Name = append(kept.Name[:0], next.Name...)
	kept.Value = append(kept.Value[:0], next.Value...)
	kept.Revision = next.Revision
	w.end, w.valueBytes = w.end+1, w.valueBytes+len(next.Value)
	for w.end-w.start > table.MaxHeadRowCount || w.valueBytes > MaxHeadBytes {
		w.dropLowest()
	}
}

func (w *Writer) dropLowest() {
	lowest := w.getRecord(w.start)
	w.start, w.valueBytes, w.cutoffCount = w.start+1, w.valueBytes-len(lowest.Value), w.cutoffCount+1
	w.cutoff.Name, w.cutoff.Revision = append(append(w.cutoff.Name[:0], lowest.Name...), 0), lowest.Revision
}

// Finish writes the open collection. It must precede the builder's Finish.
func (w *Writer) Finish() {
	if len(w.cutoff.Name) > 0 {
		w.cutoff.Value = append(w.cutoff.Value[:0], byte(min(w.cutoffCount, maxCutoffCount)))
		w.builder.Add(&w.cutoff)
	}
	for ; w.start < w.end; w.start++ {
		kept := w.getRecord(w.start)
		kept.Account, kept.Collection = w.cutoff.Account, w.cutoff.Collection
		w.builder.Add(kept)
	}
	w.cutoff.Collection, w.cutoff.Name, w.valueBytes = w.cutoff.Collection[:0], w.cutoff.Name[:0], 0
}
