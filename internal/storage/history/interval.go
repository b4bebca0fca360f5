package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var errOutsideTimeline = errors.New("a row has no commit time")

// TooLargeError reports that tables would decode to more than the caller has capacity for.
type TooLargeError struct{ DecodedBytes int64 }

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("the tables decode to %d bytes", e.DecodedBytes)
}

// estimatedRowBytes is what a typical row gains as an entry, which repeats the names that a table stores once.
const estimatedRowBytes = 128

// visitRows calls visit for the rows of tables within bounds, the account rows of each table last.
func visitRows(
	source *reader.Source, tables []*table.Info, bounds *row.Range, maxDecodedBytes int64, visit func(*row.Row) error,
) error {
	loaded, err := source.LoadMetadata(tables...)
	if err != nil {
		return err
	}
	spans := make([]reader.Span, len(loaded))
	var decodedBytes int64
	for index, metadata := range loaded {
		spans[index] = reader.NewSpan(metadata, bounds)
		decodedBytes += spans[index].DecodedBytes() + metadata.Info.RowCount*estimatedRowBytes
	}
	if decodedBytes > maxDecodedBytes {
		return &TooLargeError{decodedBytes}
	}
	stored, err := source.FetchSpans(spans)
	for index := 0; index < len(stored) && err == nil; index++ {
		span := &stored[index]
		err = visitTableRows(span.Metadata.Info, []row.Iterator{
			span.IterateRows(bounds), span.Metadata.IterateAccounts(bounds),
		}, visit)
		span.Release()
	}
	return err
}

func visitTableRows(info *table.Info, inputs []row.Iterator, visit func(*row.Row) error) error {
	for len(inputs) > 0 {
		switch next, err := inputs[0].Next(); {
		case err != nil:
			return err
		case next == nil:
			inputs = inputs[1:]
		default:
			if err := visit(next); err != nil {
				return record.NewCorruptionError(info.ID.ObjectKey(), err)
			}
		}
	}
	return nil
}

func visitTimelineRows(source *reader.Source, interval *manifest.Interval, visit func(*row.Row) error) error {
	var tables []*table.Info
	for _, run := range interval.Runs {
		tables = append(tables, run.FindTables(&timelineRange)...)
	}
	return visitRows(source, tables, &timelineRange, math.MaxInt64, visit)
}

// ReadTimeline returns the commit times of interval.
func ReadTimeline(source *reader.Source, interval *manifest.Interval) (*Timeline, error) {
	timeline := new(Timeline)
	return timeline, visitTimelineRows(source, interval, timeline.addRow)
}

// FindIndexAtTime is Timeline.FindIndex for interval. It holds the commit times of one timeline row at a time.
func FindIndexAtTime(source *reader.Source, interval *manifest.Interval, timeUs int64) (uint64, error) {
	var window Timeline
	err := visitTimelineRows(source, interval, func(next *row.Row) error {
		if window.FindIndex(timeUs)+1 < window.getEndIndex() {
			return nil
		}
		window.keepLastEntry()
		return window.addRow(next)
	})
	return window.FindIndex(timeUs), err
}

// partialWrite collects the rows of one log index.
type partialWrite struct {
	header record.WriteHeader
	// The encoded operations are those of chunks, and then lastChunk. Growing one buffer would allocate a large write
	// five times over.
	chunks    [][]byte
	lastChunk []byte
	isExpiry  bool
}

func (w *partialWrite) addOperation(operation *record.Operation) {
	const chunkBytes, overheadBytes = 32 << 10, 20
	sizeBytes := overheadBytes + len(operation.Collection) + len(operation.Key) + len(operation.Value)
	if len(w.lastChunk) > 0 && len(w.lastChunk)+sizeBytes > max(cap(w.lastChunk), chunkBytes) {
		w.chunks, w.lastChunk = append(w.chunks, w.lastChunk), make([]byte, 0, max(chunkBytes/sizeBytes, 1)*sizeBytes)
	}
	w.header.OperationCount++
	w.lastChunk = record.AppendOperation(w.lastChunk, operation)
}

// encodeEntry takes the encoding of w.header.
func (w *partialWrite) encodeEntry(position record.Position, timeUs int64, header []byte) record.Entry {
	sizeBytes := record.EntryHeaderBytes + record.EntryTimeBytes + len(header) + len(w.lastChunk)
	for _, chunk := range w.chunks {
		sizeBytes += len(chunk)
	}
	entry := record.NewWriteEntry(make([]byte, 0, sizeBytes), position, timeUs, header)
	for _, chunk := range w.chunks {
		entry = append(entry, chunk...)
	}
	return append(entry, w.lastChunk...)
}

// writeCollector sorts the rows of an interval by log index.
type writeCollector struct {
	timeline Timeline
	// writes has an element for each entry of the timeline.
	writes  []*partialWrite
	account []byte
	// sizeBytes is that of the entries. Beyond maxBytes, operations are only counted.
	sizeBytes, maxBytes int64
}

func (c *writeCollector) addRow(next *row.Row) error {
	index := next.Revision.Index
	switch {
	case next.Compare(&timelineRange.End) < 0:
		err := c.timeline.addRow(next)
		c.writes = append(c.writes, make([]*partialWrite, len(c.timeline.timesUs)-len(c.writes))...)
		return err
	case next.IsRequest(), next.IsResults(), next.IsAccount() && next.DeletionIndex == 0:
		return nil
	case next.IsAccount():
		index = next.DeletionIndex
	case next.IsVersion():
		original, _ := next.GetOriginal()
		next = &original
	}
	offset := index - c.timeline.firstIndex
	if offset >= uint64(len(c.writes)) {
		return errOutsideTimeline
	}
	if !bytes.Equal(c.account, next.Account) {
		c.account = bytes.Clone(next.Account)
	}
	write := c.writes[offset]
	if write == nil {
		write = &partialWrite{header: record.WriteHeader{Account: c.account}}
		c.writes[offset] = write
		c.sizeBytes += int64(record.EntryHeaderBytes + record.EntryTimeBytes + len(record.RequestID{}) + len(c.account))
	}
	c.sizeBytes += int64(len(next.Collection) + len(next.Name) + len(next.Value))
	write.isExpiry = write.isExpiry || next.IsExpiry
	if next.IsAccount() {
		write.header.DeleteAccount = true
	} else if c.sizeBytes <= c.maxBytes {
		write.addOperation(&record.Operation{
			Collection: next.Collection, Key: next.Name, Value: next.Value, Delete: next.IsTombstone,
			ExpiresAtMs: next.ExpiresAtMs,
		})
	}
	return nil
}

// ReadWrites returns the writes and account deletions of interval, in log order. They have no request
// ID and no conditions, and the order of a write's operations, which has no effect, is not kept. Beyond
// maxDecodedBytes it returns a *TooLargeError.
//
// An expiry gets an ID without a time, which no request can have. A standby tells it by that from a client's delete.
func ReadWrites(
	source *reader.Source, interval *manifest.Interval, maxDecodedBytes int64,
) (entries []record.Entry, err error) {
	c := writeCollector{maxBytes: maxDecodedBytes}
	if err := visitRows(source, slices.Concat(interval.Runs...),
		&row.Everything, maxDecodedBytes, c.addRow); err != nil {
		return nil, err
	}
	if c.sizeBytes > maxDecodedBytes {
		return nil, &TooLargeError{c.sizeBytes}
	}
	var header []byte
	for offset, write := range c.writes {
		if write != nil {
			position := record.Position{Epoch: c.timeline.epochs[offset], Index: c.timeline.firstIndex + uint64(offset)}
			if write.isExpiry {
				write.header.ID = record.NewExpiryRequestID(0, 0, position)
			}
			header, c.writes[offset] = record.AppendWriteHeader(header[:0], &write.header), nil
			entries = append(entries, write.encodeEntry(position, c.timeline.timesUs[offset], header))
		}
	}
	return entries, nil
}
