package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// The reads of a QueryAtomic need one instant. A repeat has a later one, at which the results of a failed attempt still
// hold for the keys that nobody has written since.

// atomicPart is the result of one read, or has a nil page. It holds until firstExpiryMs, unless that is 0.
type atomicPart struct {
	page          []byte
	firstExpiryMs int64
}

// atomicParts are results at the account's revision with the log index revisionIndex.
type atomicParts struct {
	parts         []atomicPart
	revisionIndex uint64
}

func (w *pageWriter) getAtomicID() progressID {
	return newProgressID("%d %q %q", w.Epoch, w.Query.Account, w.Query.Key)
}

// keepsParts is false for a query that takes only a few rounds of GETs.
func keepsParts(readCount int) bool { return readCount > lookupParallelism }

// saveParts follows a failure.
func (w *pageWriter) saveParts(parts []atomicPart, sizeBytes int) {
	if keepsParts(len(parts)) && sizeBytes > 0 && sizeBytes <= record.MaxAtomicPageBytes {
		next := atomicParts{parts, w.revision.Index}
		w.source.pool.atomicParts.save(w.getAtomicID(), next, sizeBytes+len(parts)*maxRowOverheadBytes,
			func(old *atomicParts) bool { return old.revisionIndex > next.revisionIndex })
	}
}

// findSavedParts returns a part for each read, with the page of an earlier attempt if that still holds.
func (w *pageWriter) findSavedParts(reads []record.Query) ([]atomicPart, error) {
	parts := make([]atomicPart, len(reads))
	if !keepsParts(len(reads)) {
		return parts, nil
	}
	saved, isFound := w.source.pool.atomicParts.find(w.getAtomicID())
	if !isFound || saved.revisionIndex > w.revision.Index {
		return parts, nil
	}
	layers, err := w.view.appendLayers(nil, w.source, &row.Key{Account: w.Query.Account})
	isEarlier := func(l layer) bool { return l.account.Revision.Index <= saved.revisionIndex }
	laterCount := slices.IndexFunc(layers, isEarlier)
	// Only a layer from before the attempt proves that no merge has dropped a later delete or deletion.
	if err != nil || laterCount < 0 {
		return parts, err
	}
	for index, part := range saved.parts {
		if part.firstExpiryMs == 0 || part.firstExpiryMs > w.Query.NowMs {
			parts[index] = part
		}
	}
	if saved.revisionIndex == w.revision.Index {
		return parts, nil
	}
	later := expiringInputs{parts: w.view.Memtables, layers: layers[:laterCount]}
	return parts, w.dropWrittenParts(parts, reads, &later, saved.revisionIndex)
}

// dropWrittenParts clears the parts of the reads in whose range inputs have a row after logIndex.
func (w *pageWriter) dropWrittenParts(
	parts []atomicPart, reads []record.Query, inputs *expiringInputs, logIndex uint64,
) error {
	ranges, unpassed := make([]row.Range, len(reads)), make([]int, len(reads))
	for index := range reads {
		ranges[index], unpassed[index] = getReadRange(&reads[index]), index
	}
	slices.SortFunc(unpassed, func(a, b int) int { return ranges[a].Start.Compare(&ranges[b].Start) })
	return w.scanKeys(inputs, getAccountRange(w.Query.Account, nil, nil), func(next *row.Row) error {
		// The first written key from a range's start on decides.
		for next.Revision.Index > logIndex && len(unpassed) > 0 && ranges[unpassed[0]].Start.Compare(&next.Key) <= 0 {
			if next.Compare(&ranges[unpassed[0]].End) < 0 {
				parts[unpassed[0]] = atomicPart{}
			}
			unpassed = unpassed[1:]
		}
		return nil
	})
}
