package logstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// selection is the progress of a download for one shard.
type selection struct {
	Extent
	log *ShardLog
	// plannedBytes is the memory of the planned fragments that Request.Admit has yet to be asked for. A collected
	// fragment is subtracted, so that the relocated log which replaces it gets its memory.
	plannedBytes, admittedBytes int64
	isRefused                   bool
}

func countFragmentMemory(entryCount uint64, sizeBytes int64) int64 {
	return sizeBytes - fragmentOverheadBytes + int64(entryCount)*shardlog.EntryOverheadBytes
}

// download reads the fragments of one request. It plans its GETs from the directories, so it reads neither
// the fragments of other shards nor those for which there is no memory.
type download struct {
	Stream
	request     *Request
	found       *layout
	directories directoryIndex
	selections  []*selection
	byShard     map[record.ShardID]*selection
	// relocated logs are those that were considered already.
	relocatedLogs map[relocatedLog]bool

	// mutex guards the remaining fields, and the content of selections and parts, while GETs run.
	mutex sync.Mutex
	parts []*part
	// hasMetTrim says that a part was collected, so its fragments may be in a relocated log that found lacks.
	hasMetTrim bool
}

// downloadLogs returns the logs of the requested shards in the extents and relocated logs of found.
func (s Stream) downloadLogs(
	ctx context.Context, found *layout, directories directoryIndex, request *Request,
) (map[record.ShardID]*ShardLog, error) {
	d := &download{
		Stream: s, request: request, found: found, directories: directories, byShard: map[record.ShardID]*selection{},
		relocatedLogs: map[relocatedLog]bool{},
	}
	logs, requested := map[record.ShardID]*ShardLog{}, slices.Sorted(slices.Values(request.Shards))
	for _, extent := range found.extents {
		if _, isRequested := slices.BinarySearch(requested, extent.Shard); !isRequested {
			continue
		}
		selected := &selection{Extent: extent, log: &ShardLog{End: extent.End, Durable: extent.Durable}}
		logs[extent.Shard] = selected.log
		if extent.End.Index > request.HeldIndexes[extent.Shard] {
			d.selections, d.byShard[extent.Shard] = append(d.selections, selected), selected
		}
	}
	if len(d.selections) == 0 {
		return logs, nil
	}
	if err := d.readSelections(ctx); err != nil {
		return nil, err
	}
	for _, p := range d.parts {
		for _, fragment := range p.fragments {
			logs[fragment.Shard].Fragments = append(logs[fragment.Shard].Fragments, fragment.Fragment)
		}
	}
	return logs, nil
}

func (d *download) readSelections(ctx context.Context) error {
	sequences := slices.DeleteFunc(listSequences(d.found.bound.sequence, d.found.end), func(sequence Sequence) bool {
		return !slices.ContainsFunc(d.selections, func(selected *selection) bool { return selected.contains(sequence) })
	})
	err := d.loadDirectories(ctx, d.directories, sequences, d.request)
	d.applyLimits(d.found.bound.relocatedLogs, sequences)
	for bound := d.found.bound; err == nil; sequences, d.hasMetTrim = nil, false {
		err = d.readParts(ctx, d.planParts(bound.relocatedLogs, sequences))
		if err != nil || !d.hasMetTrim {
			break
		}
		bound, _, err = d.readBound(ctx)
	}
	return err
}

// findSelection returns nil unless a fragment of shard from firstIndex through endIndex is needed.
func (d *download) findSelection(shard record.ShardID, firstIndex, endIndex uint64) *selection {
	selected := d.byShard[shard]
	if selected == nil || endIndex <= max(d.request.HeldIndexes[shard], selected.log.OmittedIndex) {
		return nil
	}
	if limit := d.request.Limits[shard]; limit != nil && firstIndex > limit.LastIndex {
		return nil
	}
	return selected
}

// visitNeededFragments calls visit with each needed fragment in the directory of a segment. It reports false
// if there is no directory that fits the object.
func (d *download) visitNeededFragments(sequence Sequence, visit func(*selection, fragmentInfo, locatedFragment)) bool {
	listed := d.directories[sequence]
	if listed == nil {
		return false
	}
	d.hasMetTrim = d.hasMetTrim || listed.isCollected
	offset := d.found.getSegmentBytes(sequence) - listed.countBytes()
	// No header is as small as a seal, so this also rules out a filler.
	if offset <= sealBytes {
		return false
	}
	for _, info := range listed.fragments {
		selected := d.findSelection(info.shard, info.first.Index, info.first.Index-1+info.entryCount)
		if selected != nil && selected.contains(sequence) {
			visit(selected, info, locatedFragment{info.shard, offset, offset + info.sizeBytes, info.entryCount})
		}
		offset += info.sizeBytes
	}
	return true
}

// planParts asks for the memory of the needed fragments, and returns the GETs of the shards that get it.
func (d *download) planParts(relocatedLogs []relocatedLog, sequences []Sequence) (parts []*part) {
	for _, kept := range relocatedLogs {
		selected := d.findSelection(kept.shard, kept.firstIndex, kept.end.Index)
		if selected != nil && !d.relocatedLogs[kept] {
			selected.plannedBytes += countFragmentMemory(kept.countEntries(), kept.sizeBytes)
			parts, d.relocatedLogs[kept] = append(parts, &part{relocatedLog: &kept, sizeBytes: kept.sizeBytes}), true
		}
	}
	for _, sequence := range sequences {
		d.visitNeededFragments(sequence, func(selected *selection, info fragmentInfo, _ locatedFragment) {
			selected.plannedBytes += countFragmentMemory(info.entryCount, info.sizeBytes)
		})
	}
	for _, selected := range d.selections {
		d.admitBytes(selected, max(selected.plannedBytes, 0))
		selected.plannedBytes = min(selected.plannedBytes, 0)
	}
	parts = slices.DeleteFunc(parts, func(p *part) bool { return d.byShard[p.relocatedLog.shard].isRefused })
	for _, sequence := range sequences {
		parts = append(parts, d.planSegment(sequence)...)
	}
	return parts
}

// planSegment gives fragments one GET if the gap between them costs less than another GET would.
func (d *download) planSegment(sequence Sequence) (parts []*part) {
	var last *part
	var start, end int64
	isListed := d.visitNeededFragments(sequence, func(selected *selection, _ fragmentInfo, located locatedFragment) {
		if selected.isRefused {
			return
		}
		window := d.request.Window
		if last == nil || located.start-end > window.getMaxSkippedBytes() ||
			located.end-start > window.getMaxRangeBytes() {
			last, start = &part{sequence: sequence}, located.start
			parts = append(parts, last)
		}
		last.ranged, last.sizeBytes, end = append(last.ranged, located), located.end-start, located.end
	})
	if !isListed {
		return []*part{{sequence: sequence, sizeBytes: d.found.getSegmentBytes(sequence)}}
	}
	return parts
}

// admitBytes reports whether selected may hold sizeBytes more, and otherwise drops its fragments.
func (d *download) admitBytes(selected *selection, sizeBytes int64) bool {
	if (d.request.Admit == nil || d.request.Admit(selected.Shard, sizeBytes)) && !selected.isRefused {
		selected.admittedBytes += sizeBytes
		return true
	}
	if selected.admittedBytes > 0 {
		for _, p := range d.parts {
			p.fragments = slices.DeleteFunc(p.fragments, func(fragment ShardFragment) bool {
				return fragment.Shard == selected.Shard
			})
		}
		if d.request.OnDrop != nil {
			d.request.OnDrop(selected.Shard, selected.admittedBytes)
		}
	}
	selected.admittedBytes, selected.isRefused = 0, true
	return false
}

// getWindowBytes returns how much of the window p takes. A larger range is a single fragment, whose
// memory is admitted already, so it does not make the download serial.
func (d *download) getWindowBytes(p *part) int64 {
	if p.isWholeSegment() {
		return p.sizeBytes
	}
	return min(p.sizeBytes, d.request.Window.getMaxRangeBytes())
}

func (d *download) readParts(ctx context.Context, parts []*part) error {
	d.parts = append(d.parts, parts...)
	var totalBytes int64
	for _, p := range parts {
		totalBytes += d.getWindowBytes(p)
	}
	// A read claims about one window, so that a short one does not queue behind much of a long one.
	limit := min(d.request.Window.LimitBytes*int64(len(parts))/max(totalBytes, 1)+1, maxParallelReads)
	return d.Client.Runtime.RunParallel(ctx, len(parts), int(limit), func(ctx context.Context, index int) error {
		p := parts[index]
		return d.handleResult(
			p, d.runWindowed(ctx, d.request, d.getWindowBytes(p), func(ctx context.Context, windowed Stream) error {
				return windowed.readPart(ctx, p, func(fragment ShardFragment, err error) {
					d.maybeKeepFragment(p, fragment, err)
				})
			}))
	})
}

// maybeKeepFragment copies a needed fragment, so that the buffer of p can be reused.
func (d *download) maybeKeepFragment(p *part, fragment ShardFragment, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		d.byShard[fragment.Shard].log.addDamage(p, record.ConvertError(err))
		return
	}
	selected := d.findSelection(fragment.Shard, fragment.First().Index, fragment.End().Index)
	if selected == nil || p.isWholeSegment() && !selected.contains(p.sequence) {
		return
	}
	// A planned fragment needs no more memory, but its admission may have been withdrawn since.
	var extraBytes int64
	if p.isWholeSegment() || p.relocatedLog != nil && p.relocatedLog.isRetainedSegment() {
		extraBytes = shardlog.CountEntryBytes(fragment.Entries)
	}
	if d.admitBytes(selected, extraBytes) {
		shardlog.DetachEntries(fragment.Entries)
		p.fragments = append(p.fragments, fragment)
	}
}

func (l *ShardLog) addDamage(p *part, damage *record.Error) {
	l.Damage = cmp.Or(l.Damage, damage)
	if p.relocatedLog == nil {
		l.damagedSequences = append(l.damagedSequences, p.sequence)
	}
}

func (d *download) recordCollection(p *part) {
	d.hasMetTrim = true
	if kept := p.relocatedLog; kept != nil {
		d.byShard[kept.shard].plannedBytes -= countFragmentMemory(kept.countEntries(), kept.sizeBytes)
	}
	for _, located := range p.ranged {
		d.byShard[located.shard].plannedBytes -= countFragmentMemory(located.entryCount, located.end-located.start)
	}
}

// handleResult records that p was collected or is damaged, and returns any other error.
func (d *download) handleResult(p *part, err error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if errors.Is(err, errCollected) {
		d.recordCollection(p)
		return nil
	}
	damage, isDamaged := errors.AsType[*record.Error](err)
	if !isDamaged {
		return err
	}
	for _, selected := range d.selections {
		if p.isWholeSegment() && selected.contains(p.sequence) && d.directories.mayList(p.sequence, selected.Shard) ||
			p.relocatedLog != nil && p.relocatedLog.shard == selected.Shard ||
			slices.ContainsFunc(p.ranged,
				func(located locatedFragment) bool { return located.shard == selected.Shard }) {
			selected.log.addDamage(p, damage)
		}
	}
	return nil
}
