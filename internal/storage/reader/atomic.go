package reader

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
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
	if err == nil && w.source.canBlock() {
		err = w.view.fetchRecords(w.source, reads)
	}
	var page []byte
	for index, start := 0, len(w.data); index < len(reads) && err == nil; index++ {
		if page, err = w.readPart(page[:0], &reads[index]); err != nil {
			break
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
	} else if err = part.countWork(scanCost); err == nil {
		err = part.writeRecord()
	}
	if w.endPart(&part); errors.Is(err, errRecordNotFound) {
		return dst, nil
	}
	return record.AppendPageTrailer(part.data, record.Position{}, 0, part.hasMore), err
}

// fetchRecords brings the records of the gets among reads into the caches, in parallel. Otherwise each that needs the
// bucket would take a round of GETs.
func (v *View) fetchRecords(s *Source, reads []record.Query) error {
	var keys []row.Key
	for _, read := range reads {
		if read.Kind == record.QueryRecord {
			keys = append(keys, row.Key{Account: read.Account, Collection: read.Collection, Name: read.Key})
		}
	}
	if len(keys) < 2 {
		return nil
	}
	// Adjacent keys go to one task, since they tend to share blocks.
	slices.SortFunc(keys, func(a, b row.Key) int { return a.Compare(&b) })
	groups := slices.Collect(slices.Chunk(keys, (len(keys)+lookupParallelism-1)/lookupParallelism))
	var valueBytes atomic.Int64
	return s.RunParallel(len(groups), func(source *Source, index int) error {
		for _, key := range groups[index] {
			found, err := v.FindRecord(source, &key)
			if err != nil || valueBytes.Add(int64(len(found.Value))) > record.MaxAtomicPageBytes {
				return err
			}
		}
		return nil
	})
}
