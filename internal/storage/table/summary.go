package table

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxSummaryNameBytes is the length to which a summary truncates names.
const maxSummaryNameBytes = 32

// Summary describes the rows that one partition has of one collection of an account. It spares a
// list the blocks of runs that its page does not reach.
type Summary struct {
	RowCount int
	// All names are strictly between Below and Above.
	Below, Above []byte
}

func hashCollection(collection []byte) uint16 { return uint16(xxhash.Sum64(collection)) }

// isSummarized excludes request rows and the hidden collection, whose names are not UTF-8.
func isSummarized(collection []byte) bool {
	return len(collection) > 0 && bytes.Compare(collection, row.MaxName) < 0
}

func countSharedBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// summaryWriter encodes the summaries of one account.
type summaryWriter struct {
	data                    []byte
	collection, first, last []byte
	rowCount                int
}

func (w *summaryWriter) add(next *row.Key) {
	name := next.Name[:min(len(next.Name), maxSummaryNameBytes)]
	if w.rowCount == 0 || !bytes.Equal(next.Collection, w.collection) {
		w.finishCollection()
		w.collection, w.first = append(w.collection[:0], next.Collection...), append(w.first[:0], name...)
	}
	w.last = append(w.last[:0], name...)
	w.rowCount++
}

func (w *summaryWriter) finishCollection() {
	if w.rowCount == 0 {
		return
	}
	sharedLength := countSharedBytes(w.first, w.last)
	w.data = codec.AppendUvarint(binary.LittleEndian.AppendUint16(w.data, hashCollection(w.collection)),
		uint64(w.rowCount))
	w.data = codec.AppendBytes(append(codec.AppendBytes(w.data, w.first), byte(sharedLength)), w.last[sharedLength:])
	w.rowCount = 0
}

// appendTo appends the account's summaries, and starts those of the next.
func (w *summaryWriter) appendTo(dst []byte) []byte {
	w.finishCollection()
	dst, w.data = codec.AppendBytes(dst, w.data), w.data[:0]
	return dst
}

// FindSummary returns the summary of a collection, or false if the partition does not say. If the partition has
// none of its rows, either RowCount is 0 or the summary is that of another collection with the same hash.
func (a *Account) FindSummary(collection []byte) (summary Summary, isKnown bool) {
	if !a.hasSummaries || !isSummarized(collection) {
		return Summary{}, false
	}
	expectedHash := hashCollection(collection)
	for d := codec.NewDecoder(a.summaries); d.Len() > 0; {
		hash := d.ReadFixed(2)
		rowCount := int(d.ReadUvarint())
		first := d.ReadBytes()
		sharedLength := int(d.ReadUint8())
		suffix := d.ReadBytes()
		switch {
		case d.Failed() || rowCount <= 0 || len(first) == 0 || first[len(first)-1] == 0 || sharedLength > len(first):
			return Summary{}, false
		case binary.LittleEndian.Uint16(hash) != expectedHash:
			continue
		case summary.RowCount > 0:
			// Two collections have this hash.
			return Summary{}, false
		}
		terminator := []byte{0}
		if sharedLength+len(suffix) == maxSummaryNameBytes {
			terminator = row.MaxName
		}
		names := slices.Concat(first, row.MaxName, first[:sharedLength], suffix, terminator)
		names[len(first)-1]--
		summary = Summary{rowCount, names[:len(first)+1], names[len(first)+1:]}
	}
	return summary, true
}
