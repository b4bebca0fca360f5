package reader

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var errAtomicPageTooLarge = record.Errorf(record.CodeTooLarge,
	"the atomic reads of one account return more than %d bytes", record.MaxAtomicPageBytes)

// writeAtomicReads gives each read of a QueryAtomic a row with its page.
func (w *pageWriter) writeAtomicReads() error {
	reads, err := w.Query.ListAtomicReads()
	if err == nil {
		w.revision, err = w.view.FindRevision(w.source, w.Query.Account)
	}
	if err == nil {
		err = w.checkAccountUnexpired()
	}
	var parts []atomicPart
	if err == nil && w.source.canBlock() && len(reads) > 1 {
		parts, err = w.readPartsInParallel(reads)
	}
	var page, buffer []byte
	for index, start := 0, len(w.data); index < len(reads) && err == nil; index++ {
		if parts != nil && parts[index].page != nil {
			page, parts[index].page = parts[index].page, nil
		} else if buffer, err = w.readPart(buffer[:0], &reads[index]); err != nil {
			break
		} else {
			page = buffer
		}
		switch sizeBytes := len(w.data) + len(page) + maxRowOverheadBytes; {
		case sizeBytes-start > record.MaxAtomicPageBytes:
			return errAtomicPageTooLarge
		case w.HasFixedBuffer && sizeBytes > cap(w.data):
			return ErrBufferTooSmall
		}
		w.data = record.AppendRow(w.data, &record.Row{Value: page})
	}
	return err
}

// readPart returns an empty page for an absent record.
func (w *pageWriter) readPart(dst []byte, read *record.Query) ([]byte, error) {
	part := w.beginPart()
	part.Query, part.HasFixedBuffer, part.data, part.limit = read, false, dst, read.Limit
	var err error
	if read.Kind == record.QueryRecords {
		err = part.writeRange(getListRange(read), read.Reverse)
		if errors.Is(err, errEndedEarly) {
			// After a DueError the page is read again.
			if err = nil; part.due == nil {
				err = part.endEarly()
			}
		}
	} else if err = part.countWork(scanCost); err == nil {
		err = part.writeRecord()
	}
	if w.endPart(&part); errors.Is(err, errRecordNotFound) {
		return dst, nil
	}
	return record.AppendPageTrailer(part.data, record.Position{}, 0, part.hasMore), err
}

// getReadRange returns the keys on which a get or a list depends.
func getReadRange(read *record.Query) row.Range {
	if read.Kind == record.QueryRecords {
		return getListRange(read)
	}
	return row.Range{
		Start: row.Key{Account: read.Account, Collection: read.Collection, Name: read.Key},
		End:   row.Key{Account: read.Account, Collection: read.Collection, Name: row.GetNextName(read.Key)},
	}
}

// readPartsInParallel returns the results of readPart, since each that needs the bucket takes rounds of GETs. It leaves
// no page for the reads that meet expired records or an unknown empty range, whose state the whole page shares.
func (w *pageWriter) readPartsInParallel(reads []record.Query) ([]atomicPart, error) {
	parts, err := w.findSavedParts(reads)
	if err != nil {
		return nil, err
	}
	var sizeBytes atomic.Int64
	order, keys := make([]int, 0, len(reads)), make([]row.Key, len(reads))
	for index := range reads {
		if sizeBytes.Add(int64(len(parts[index].page))); parts[index].page == nil {
			order, keys[index] = append(order, index), getReadRange(&reads[index]).Start
		}
	}
	// Adjacent keys go to one task, since they tend to share blocks.
	slices.SortFunc(order, func(a, b int) int { return keys[a].Compare(&keys[b]) })
	groups := slices.Collect(slices.Chunk(order, max(1, (len(order)+lookupParallelism-1)/lookupParallelism)))
	err = w.source.RunParallel(len(groups), func(source *Source, groupIndex int) error {
		for _, index := range groups[groupIndex] {
			source.limitParallelBytes()
			writer := pageWriter{Request: w.Request, source: source, view: w.view}
			writer.Recorder, source.firstExpiryMs = nil, 0
			page, err := writer.readPart([]byte{}, &reads[index])
			switch {
			case writer.due != nil:
				// The page will be read again.
				return nil
			case errors.Is(err, ErrUnknownEmptyRange):
			case err != nil:
				return err
			case sizeBytes.Add(int64(len(page))) > record.MaxAtomicPageBytes:
				return errAtomicPageTooLarge
			default:
				parts[index] = atomicPart{page, source.firstExpiryMs}
			}
		}
		return nil
	})
	if err != nil {
		w.saveParts(parts, int(sizeBytes.Load()))
		return nil, err
	}
	for _, part := range parts {
		w.source.firstExpiryMs = table.SelectFirstExpiry(w.source.firstExpiryMs, part.firstExpiryMs)
	}
	return parts, w.source.reservePage(2 * sizeBytes.Load())
}
