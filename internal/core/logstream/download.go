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
	// plannedBytes is the memory of the planned runs that Request.Admit has yet to be asked for. A collected
	// run is subtracted, so that the remnant which replaces it gets its memory.
	plannedBytes, admittedBytes int64
	isRefused                   bool
}

func countRunMemory(entryCount uint64, sizeBytes int64) int64 {
	return sizeBytes - runOverheadBytes + int64(entryCount)*shardlog.EntryOverheadBytes
}

// download reads the runs of one request. It plans its GETs from the directories, so it reads neither
// the runs of other shards nor those for which there is no memory.
type download struct {
	Stream
	request     *Request
	found       *layout
	directories directoryIndex
	selections  []*selection
	byShard     map[record.ShardID]*selection
	// remnants are those that were considered already.
	remnants map[remnant]bool

	// mutex guards the remaining fields, and the content of selections and parts, while GETs run.
	mutex sync.Mutex
	parts []*part
	// hasMetTrim says that a part was collected, so its runs may be in a remnant that found lacks.
	hasMetTrim bool
}

// downloadLogs returns the logs of the requested shards in the extents and remnants of found.
func (s Stream) downloadLogs(ctx context.Context, found *layout, directories directoryIndex, request *Request) (map[record.ShardID]*ShardLog, error) {
	d := &download{Stream: s, request: request, found: found, directories: directories, byShard: map[record.ShardID]*selection{}, remnants: map[remnant]bool{}}
	logs := map[record.ShardID]*ShardLog{}
	for _, extent := range found.extents {
		if !slices.Contains(request.Shards, extent.Shard) {
			continue
		}
		selected := &selection{Extent: extent, log: &ShardLog{End: extent.End, Durable: extent.Durable}}
		if logs[extent.Shard] = selected.log; extent.End.Index > request.HeldIndexes[extent.Shard] {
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
		for _, run := range p.runs {
			logs[run.Shard].Runs = append(logs[run.Shard].Runs, run.Run)
		}
	}
	return logs, nil
}

func (d *download) readSelections(ctx context.Context) error {
	sequences := slices.DeleteFunc(listSequences(d.found.bound.sequence, d.found.end), func(sequence Sequence) bool {
		return !slices.ContainsFunc(d.selections, func(selected *selection) bool { return selected.contains(sequence) })
	})
	err := d.loadDirectories(ctx, d.directories, sequences, d.request)
	for bound := d.found.bound; err == nil; sequences, d.hasMetTrim = nil, false {
		if err = d.readParts(ctx, d.planParts(bound.remnants, sequences)); err != nil || !d.hasMetTrim {
			break
		}
		bound, _, err = d.readBound(ctx)
	}
	return err
}

// findSelection returns nil unless a run of shard that ends at endIndex is needed.
func (d *download) findSelection(shard record.ShardID, endIndex uint64) *selection {
	if selected := d.byShard[shard]; selected != nil && endIndex > d.request.HeldIndexes[shard] {
		return selected
	}
	return nil
}

// visitNeededRuns calls visit with each needed run in the directory of a segment. It reports false
// if there is no directory that fits the object.
func (d *download) visitNeededRuns(sequence Sequence, visit func(*selection, runInfo, locatedRun)) bool {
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
	for _, info := range listed.runs {
		if selected := d.findSelection(info.shard, info.first.Index-1+info.entryCount); selected != nil && selected.contains(sequence) {
			visit(selected, info, locatedRun{info.shard, offset, offset + info.sizeBytes, info.entryCount})
		}
		offset += info.sizeBytes
	}
	return true
}

// planParts asks for the memory of the needed runs, and returns the GETs of the shards that get it.
func (d *download) planParts(remnants []remnant, sequences []Sequence) (parts []*part) {
	for _, kept := range remnants {
		if selected := d.findSelection(kept.shard, kept.end.Index); selected != nil && !d.remnants[kept] {
			selected.plannedBytes += countRunMemory(kept.countEntries(), kept.sizeBytes)
			parts, d.remnants[kept] = append(parts, &part{remnant: &kept, sizeBytes: kept.sizeBytes}), true
		}
	}
	for _, sequence := range sequences {
		d.visitNeededRuns(sequence, func(selected *selection, info runInfo, _ locatedRun) {
			selected.plannedBytes += countRunMemory(info.entryCount, info.sizeBytes)
		})
	}
	for _, selected := range d.selections {
		d.admitBytes(selected, max(selected.plannedBytes, 0))
		selected.plannedBytes = min(selected.plannedBytes, 0)
	}
	parts = slices.DeleteFunc(parts, func(p *part) bool { return d.byShard[p.remnant.shard].isRefused })
	for _, sequence := range sequences {
		parts = append(parts, d.planSegment(sequence)...)
	}
	return parts
}

// planSegment gives runs one GET if the gap between them costs less than another GET would.
func (d *download) planSegment(sequence Sequence) (parts []*part) {
	var last *part
	var start, end int64
	isListed := d.visitNeededRuns(sequence, func(selected *selection, _ runInfo, located locatedRun) {
		if selected.isRefused {
			return
		}
		if window := d.request.Window; last == nil || located.start-end > window.getMaxGapBytes() || located.end-start > window.getMaxRangeBytes() {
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

// admitBytes reports whether selected may hold sizeBytes more, and otherwise drops its runs.
func (d *download) admitBytes(selected *selection, sizeBytes int64) bool {
	if (d.request.Admit == nil || d.request.Admit(selected.Shard, sizeBytes)) && !selected.isRefused {
		selected.admittedBytes += sizeBytes
		return true
	}
	if selected.admittedBytes > 0 {
		for _, p := range d.parts {
			p.runs = slices.DeleteFunc(p.runs, func(run ShardRun) bool { return run.Shard == selected.Shard })
		}
		if d.request.OnDrop != nil {
			d.request.OnDrop(selected.Shard, selected.admittedBytes)
		}
	}
	selected.admittedBytes, selected.isRefused = 0, true
	return false
}

// getWindowBytes returns how much of the window p takes. A larger range is a single run, whose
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
		return d.handleResult(p, d.runWindowed(ctx, d.request, d.getWindowBytes(p), func(ctx context.Context, windowed Stream) error {
			return windowed.readPart(ctx, p, func(run ShardRun, err error) { d.maybeKeepRun(p, run, err) })
		}))
	})
}

// maybeKeepRun copies a needed run, so that the buffer of p can be reused.
func (d *download) maybeKeepRun(p *part, run ShardRun, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		log := d.byShard[run.Shard].log
		log.Damage = cmp.Or(log.Damage, record.ConvertError(err))
		return
	}
	selected := d.findSelection(run.Shard, run.End().Index)
	if selected == nil || p.isWholeSegment() && !selected.contains(p.sequence) {
		return
	}
	// A planned run needs no more memory, but its admission may have been withdrawn since.
	var extraBytes int64
	if p.isWholeSegment() {
		extraBytes = shardlog.CountEntryBytes(run.Entries)
	}
	if d.admitBytes(selected, extraBytes) {
		shardlog.DetachEntries(run.Entries)
		p.runs = append(p.runs, run)
	}
}

func (d *download) recordCollection(p *part) {
	d.hasMetTrim = true
	if kept := p.remnant; kept != nil {
		d.byShard[kept.shard].plannedBytes -= countRunMemory(kept.countEntries(), kept.sizeBytes)
	}
	for _, located := range p.ranged {
		d.byShard[located.shard].plannedBytes -= countRunMemory(located.entryCount, located.end-located.start)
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
		if p.isWholeSegment() && selected.contains(p.sequence) || p.remnant != nil && p.remnant.shard == selected.Shard ||
			slices.ContainsFunc(p.ranged, func(located locatedRun) bool { return located.shard == selected.Shard }) {
			selected.log.Damage = cmp.Or(selected.log.Damage, damage)
		}
	}
	return nil
}
