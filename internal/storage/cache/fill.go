package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxWholeDownloadBytes is the size up to which a table's blocks share the GET of its metadata.
	maxWholeDownloadBytes = 2 << 20
	// maxGapBytes is the most that a GET takes between two chunks that it is for. It exceeds the values of a stripe.
	maxGapBytes = 512 << 10
	// An owner downloads chunks that were read once it lacks minYieldCount, and 1/minYieldDivisor of their table.
	minYieldCount, minYieldDivisor = 8, 256
	// scatteredInterval separates the GETs that take only the chunks that a successor's owner has read. They
	// never end, unlike the rest of the fill, so they get a small part of the bucket's request rate.
	scatteredInterval = 500 * time.Millisecond
)

// Lane selects the downloads that ReserveDownload considers.
type Lane int

// The lanes.
const (
	// LaneUrgent has the working set of the owned shards, whose every miss is a GET that a user waits for.
	LaneUrgent Lane = iota
	// LaneBackground has all downloads.
	LaneBackground
	LaneCount
)

// Download is a range of a table for which the disk has reserved space. Its holder must call Finish.
type Download struct {
	Table table.ID
	Range table.Location

	disk     *diskCache
	reserved reservation
	// workingSetBytes is its part of shardCatalog.downloadingBytes.
	workingSetBytes int64
}

// Finish stores the bytes of Range, or ends the reservation if data is too short.
func (l *Download) Finish(data []byte) {
	d := l.disk
	isComplete := len(data) >= l.Range.StoredBytes
	if isComplete {
		d.write(l.reserved, l.Range, data)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	l.reserved.table.shard.downloadingBytes -= l.workingSetBytes
	if !isComplete && l.reserved.isValid() {
		for _, chunks := range l.reserved.ranges {
			d.setState(l.reserved.table, chunks, chunkAbsent)
		}
		d.delayDownloads(l.reserved.table)
	}
}

// delayDownloads follows a failure. Repeated ones delay ever longer, because the object itself may be damaged.
func (d *diskCache) delayDownloads(t *cachedTable) {
	const maxDoublingCount = 8
	if d.now >= t.retryAt {
		t.retryAt = d.now + time.Second<<t.failureCount - time.Second
		t.failureCount = min(t.failureCount+1, maxDoublingCount)
		d.changeTable(t, func() { t.isDelayed = d.now < t.retryAt })
	}
}

func (d *diskCache) endDelays() {
	for t := d.delayed.getFirst(); t != nil && d.now >= t.retryAt; t = d.delayed.getFirst() {
		d.changeTable(t, func() { t.isDelayed = false })
	}
}

// fillKey is all that the fill needs to know of a table to decide whether, and when, it downloads from it.
type fillKey struct {
	rank
	// class is the most important of which the table lacks chunks. The disk must have space at priority for them.
	class    chunkClass
	priority priority
	// isUninspected is false in the working set, which does not depend on the inspection.
	isUninspected, isInWorkingSet bool
}

// fillQueue has the entries of one fillKey, the most missed first, and otherwise in the order of their IDs.
type fillQueue struct {
	fillKey
	tableQueue
	// backlogBytes is the size of the chunks that those lack, and the bare tables of the key.
	backlogBytes int64
}

// findFillKey requires a claimed table.
func (d *diskCache) findFillKey(t *cachedTable) (key fillKey, isMissing bool) {
	for class, missingBytes := range t.missingBytes {
		if missingBytes == 0 {
			continue
		}
		next := fillKey{rank: t.rank, class: chunkClass(class), priority: t.getPriority(chunkClass(class))}
		// A miss costs a GET only if it happens, so an owner's GET in advance must prevent many, as after a failover.
		shouldDownload := next.class > classRead &&
			int64(missingBytes) >= max(t.sizeBytes/minYieldDivisor, minYieldCount*d.chunkBytes)
		next.isInWorkingSet = t.isInWorkingSet(next.class)
		if t.role == RoleOwner && next.class.isChosenByReads() && !shouldDownload {
			next.priority = t.getPriority(classCold)
		}
		if next.priority >= key.priority {
			key, isMissing = next, true
		}
	}
	key.isUninspected = t.isUninspected && !key.isInWorkingSet
	return key, isMissing && !t.needsRemoval && !t.isDelayed
}

// countBacklog adds sizeBytes to the backlog of the queue for a claimed table, and returns that queue or nil.
func (d *diskCache) countBacklog(t *cachedTable, sizeBytes int64) *fillQueue {
	key, isMissing := d.findFillKey(t)
	if !isMissing {
		return nil
	}
	q := d.fillQueuesByKey[key]
	if q == nil {
		q = &fillQueue{fillKey: key}
		d.fillQueuesByKey[key], d.fillQueues = q, append(d.fillQueues, q)
	}
	q.backlogBytes += sizeBytes
	if t.shard.backlogs[q] += sizeBytes; t.shard.backlogs[q] == 0 {
		delete(t.shard.backlogs, q)
	}
	return q
}

// queueForFill takes the result of countBacklog.
func (d *diskCache) queueForFill(t *cachedTable, q *fillQueue) {
	switch {
	case t.isRemoved:
		t.setQueue(kindFill, nil, 0)
	case !t.isClaimed:
		t.setQueue(kindFill, &t.shard.unclaimed, int64(t.claimedAt))
	case t.isDelayed:
		t.setQueue(kindFill, &d.delayed, int64(t.retryAt))
	case q != nil:
		t.setQueue(kindFill, &q.tableQueue, int64(uint32(t.id.Number))-int64(t.missCount)<<32)
	default:
		t.setQueue(kindFill, nil, 0)
	}
}

// fillBudget is getFillBudget for each priority.
type fillBudget [priorityCount]int64

func (d *diskCache) measureFillBudget() (budget fillBudget) {
	for needed := range priorityCount {
		budget[needed] = d.getFillBudget(needed)
	}
	return budget
}

// canFill reports whether the fill would store chunks of the tables of q.
func (d *diskCache) canFill(q *fillQueue, budget *fillBudget) bool {
	return q.backlogBytes > 0 && budget[q.priority] >= d.chunkBytes && (!q.isUninspected || !d.isSpaceLow)
}

// isPaced reports whether q is for the chunks that a successor's owner has read, and there is no space for the others.
func (d *diskCache) isPaced(q *fillQueue, budget *fillBudget) bool {
	return q.role == RoleSuccessor && q.class.isChosenByReads() && budget[q.getPriority(classCold)] < d.chunkBytes
}

// getFirstKey orders queues of equal priority. Bare tables come last.
func (q *fillQueue) getFirstKey() int64 {
	if q.Len() == 0 {
		return math.MaxInt64
	}
	return q.items[0].key
}

func (d *diskCache) selectFillQueue(lane Lane, budget *fillBudget) (best *fillQueue) {
	for _, q := range d.fillQueues {
		isInLane := lane == LaneBackground || q.role == RoleOwner && q.isInWorkingSet
		if !d.canFill(q, budget) || !isInLane || d.now < d.nextScatteredAt && d.isPaced(q, budget) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(q.priority, best.priority),
			cmp.Compare(best.getFirstKey(), q.getFirstKey())) > 0 {
			best = q
		}
	}
	return best
}

// addBareTable gives an entry to a table of q, whose backlog must consist of bare ones.
func (d *diskCache) addBareTable(q *fillQueue) {
	shard := d.shards[slices.IndexFunc(d.shards, func(shard *shardCatalog) bool { return shard.backlogs[q] > 0 })]
	for index := range shard.runs {
		for run := &shard.runs[index]; run.rank == q.rank && run.entryCount < len(run.tables); run.entryCount++ {
			if info := run.tables[run.entryCount]; d.findTable(info) == nil {
				d.findOrAddTable(info)
				return
			}
		}
	}
}

// ReserveDownload returns the most important range of at most maxBytes that the disk lacks, or nil. Among equals,
// it prefers the table that reads have missed most.
func (c *Cache) ReserveDownload(maxBytes int64, lane Lane) *Download {
	d := c.getDisk()
	d.mutex.Lock()
	defer d.unlock()
	budget := d.measureFillBudget()
	q := d.selectFillQueue(lane, &budget)
	if q == nil {
		return nil
	}
	if q.Len() == 0 {
		d.addBareTable(q)
	}
	t := q.getFirst()
	if t == nil {
		return nil
	}
	if d.isPaced(q, &budget) {
		d.nextScatteredAt = d.now + scatteredInterval
	}
	reserved := d.reserve(t, d.selectWindow(t, q.class, maxBytes, &budget), d.getFillBudget)
	if len(reserved.ranges) == 0 {
		return nil
	}
	span := chunkRange{reserved.ranges[0].start, reserved.ranges[len(reserved.ranges)-1].end}
	download := &Download{Table: t.id, Range: d.getLocation(span, t.sizeBytes), disk: d, reserved: reserved}
	if q.isInWorkingSet {
		download.workingSetBytes = int64(download.Range.StoredBytes)
		t.shard.downloadingBytes += download.workingSetBytes
	}
	return download
}

// selectWindowClass returns the lowest class of the chunks for which a download for class extends its range. The
// working set comes without the rest, and large metadata by itself, so that neither waits for other bytes.
func (d *diskCache) selectWindowClass(t *cachedTable, class chunkClass, maxBytes int64, budget *fillBudget) chunkClass {
	hasCapacity := budget[t.getPriority(classCold)] >= min(maxBytes, t.sizeBytes+pageBytes)
	wholeBytes := min(maxBytes, maxWholeDownloadBytes)
	switch {
	case hasCapacity && (class < classHotSection || t.sizeBytes <= wholeBytes):
		return classCold
	case class == classMetadata && t.sizeBytes-t.info.GetHotLocation().Offset > wholeBytes:
		return classMetadata
	case class >= classHotSection && t.info.HasSections:
		return classHotSection
	}
	return min(class, classDeepKeys)
}

// selectWindow returns the chunks that share a GET with a table's first absent one of class.
func (d *diskCache) selectWindow(
	t *cachedTable, class chunkClass, maxBytes int64, budget *fillBudget,
) (window chunkRange) {
	minClass, hasClass := d.selectWindowClass(t, class, maxBytes, budget), false
	maxCount, maxGapCount := int(max(maxBytes/d.chunkBytes, 1)), int(maxGapBytes/d.chunkBytes)
	for equal, c := range t.chunks.iterate(d.getAllChunks(t)) {
		for c.getState() == chunkAbsent && c.getClass() >= minClass && !equal.isEmpty() {
			if window.isEmpty() || equal.start-window.end > maxGapCount || equal.start >= window.start+maxCount {
				if hasClass {
					return window
				}
				window.start = equal.start
			}
			window.end = min(equal.end, window.start+maxCount)
			equal.start, hasClass = window.end, hasClass || c.getClass() == class
		}
	}
	return window
}

// MeasureBacklogs returns the shards of whose working set the fill has yet to store something, each with the bytes
// that its tables lack. hasWork also covers the rest of the fill.
func (c *Cache) MeasureBacklogs() (backlogs map[record.ShardID]int64, hasWork bool) {
	d := c.getDisk()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlogs, budget := map[record.ShardID]int64{}, d.measureFillBudget()
	for _, shard := range d.shards {
		backlogBytes := shard.downloadingBytes
		for q, sizeBytes := range shard.backlogs {
			if q.isInWorkingSet && d.canFill(q, &budget) {
				backlogBytes += sizeBytes
			}
		}
		if backlogBytes > 0 {
			backlogs[shard.id] = backlogBytes
		}
	}
	return backlogs, d.isFilling(&budget) || d.isSpaceLow && d.uninspected.Len() > 0
}

func (d *diskCache) isFilling(budget *fillBudget) bool {
	return slices.ContainsFunc(d.fillQueues, func(q *fillQueue) bool { return d.canFill(q, budget) })
}
