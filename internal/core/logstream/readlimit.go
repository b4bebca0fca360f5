package logstream

import "slices"

// ReadLimit selects the newest fragments of a shard's log that fit in memory. The read returns every fragment with an
// entry in (ShardLog.OmittedIndex, LastIndex].
type ReadLimit struct {
	LastIndex uint64
	// OmittedIndex is 0 or in (SplitAfterIndex, LastSplitIndex].
	SplitAfterIndex, LastSplitIndex uint64
	// GetFreeBytes is called from the read's task.
	GetFreeBytes func() int64
}

// sizedFragment is the last index and the memory of a fragment or relocated log.
type sizedFragment struct {
	endIndex  uint64
	sizeBytes int64
}

// findOmittedIndex returns the end of the newest of fragments that does not fit and at which the log may be split,
// or 0. It keeps at least one fragment. fragments is in the order written.
func (l *ReadLimit) findOmittedIndex(fragments []sizedFragment) uint64 {
	freeBytes := l.GetFreeBytes()
	for index, fragment := range slices.Backward(fragments) {
		freeBytes -= fragment.sizeBytes
		if freeBytes < 0 && index < len(fragments)-1 &&
			l.SplitAfterIndex < fragment.endIndex && fragment.endIndex <= l.LastSplitIndex {
			return fragment.endIndex
		}
	}
	return 0
}

// applyLimits sets the OmittedIndex of each selection with a limit. Segments without a directory do not count.
func (d *download) applyLimits(relocatedLogs []relocatedLog, sequences []Sequence) {
	fragments := map[*selection][]sizedFragment{}
	for _, kept := range relocatedLogs {
		if selected := d.findSelection(kept.shard, kept.firstIndex, kept.end.Index); selected != nil {
			fragments[selected] = append(fragments[selected],
				sizedFragment{kept.end.Index, countFragmentMemory(kept.countEntries(), kept.sizeBytes)})
		}
	}
	for _, sequence := range sequences {
		d.visitNeededFragments(sequence, func(selected *selection, info fragmentInfo, _ locatedFragment) {
			fragments[selected] = append(fragments[selected], sizedFragment{
				info.first.Index - 1 + info.entryCount, countFragmentMemory(info.entryCount, info.sizeBytes),
			})
		})
	}
	for _, selected := range d.selections {
		if limit := d.request.Limits[selected.Shard]; limit != nil {
			selected.log.OmittedIndex = limit.findOmittedIndex(fragments[selected])
		}
	}
}
