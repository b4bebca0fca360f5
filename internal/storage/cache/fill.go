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
	// maxWholeDownloadBytes is the size up to which a table's values share the GET of its index.
	maxWholeDownloadBytes = 2 << 20
	// An owner downloads chunks that were read once it lacks minYieldCount, and 1/minYieldDivisor of their table.
	minYieldCount, minYieldDivisor = 8, 256
	// scatteredInterval separates the GETs that take only the chunks that a successor's owner has read. They
	// never end, unlike the rest of the fill, so they get a small part of the bucket's request rate.
	scatteredInterval = 500 * time.Millisecond
)

// Download is a range of a table for which the disk has reserved room. Its holder must call Finish.
type Download struct {
	Table table.ID
	Range table.Location

	disk     *diskCache
	reserved reservation
}

// Finish stores the bytes of Range, or ends the reservation if data is too short.
func (l *Download) Finish(data []byte) {
	d := l.disk
	if len(data) >= l.Range.StoredBytes {
		d.write(l.reserved, l.Range, data)
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if l.reserved.isValid() {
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
	// class is the most important of which the table lacks chunks. The disk must have room at priority for them.
	class    chunkClass
	priority priority
	// isUninspected is false for classIndex, which does not depend on the layout.
	isUninspected bool
}

// fillQueue has the entries of one fillKey, the most missed first, and otherwise in the order of their IDs.
type fillQueue struct {
	fillKey
	tableQueue
	// backlogBytes is the size of the chunks that those lack, and the bare tables of the key.
	backlogBytes int64
}

// isChosenByReads reports whether only heat gives a chunk the class.
func (class chunkClass) isChosenByReads() bool {
	return class == classNear || class >= classRead && class <= classHot
}

// findFillKey requires a claimed table.
func (d *diskCache) findFillKey(t *cachedTable) (key fillKey, isMissing bool) {
	for class, missingBytes := range t.missingBytes {
		if missingBytes == 0 {
			continue
		}
		next := fillKey{rank: t.rank, class: chunkClass(class), priority: t.getPriority(chunkClass(class))}
		// A miss costs a GET only if it happens, so an owner's GET in advance must prevent many, as after a failover.
		isWorthGet := next.class > classRead &&
			int64(missingBytes) >= max(t.sizeBytes/minYieldDivisor, minYieldCount*d.chunkBytes)
		if t.role == RoleOwner && next.class.isChosenByReads() && !isWorthGet {
			next.priority = t.getPriority(classCold)
		}
		if next.priority >= key.priority {
			key, isMissing = next, true
		}
	}
	key.isUninspected = t.isUninspected && key.class != classIndex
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

// fillRoom is getFillRoom for each priority.
type fillRoom [priorityCount]int64

func (d *diskCache) measureFillRoom() (room fillRoom) {
	for needed := range priorityCount {
		room[needed] = d.getFillRoom(needed)
	}
	return room
}

// canFill reports whether the fill would store chunks of the tables of q.
func (d *diskCache) canFill(q *fillQueue, room *fillRoom) bool {
	return q.backlogBytes > 0 && room[q.priority] >= d.chunkBytes && (!q.isUninspected || !d.isScarce)
}

// isPaced reports whether q is for the chunks that a successor's owner has read, and there is no room for the others.
func (d *diskCache) isPaced(q *fillQueue, room *fillRoom) bool {
	return q.role == RoleSuccessor && q.class.isChosenByReads() && room[q.getPriority(classCold)] < d.chunkBytes
}

// awaitsOwnedLayouts reports whether owned values will take the free space as soon as their keys have been inspected.
func (d *diskCache) awaitsOwnedLayouts() bool {
	return d.isScarce && d.owned.TotalBytes > d.limitBytes && d.owned.uninspectedCount > 0
}

// getFirstKey orders queues of equal priority. Bare tables come last.
func (q *fillQueue) getFirstKey() int64 {
	if q.Len() == 0 {
		return math.MaxInt64
	}
	return q.items[0].key
}

func (d *diskCache) selectFillQueue(minRole Role, room *fillRoom) (best *fillQueue) {
	if d.awaitsOwnedLayouts() {
		minRole = max(minRole, RoleIncoming)
	}
	for _, q := range d.fillQueues {
		if !d.canFill(q, room) || q.role < minRole || d.now < d.nextScatteredAt && d.isPaced(q, room) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(q.priority, best.priority),
			cmp.Compare(best.getFirstKey(), q.getFirstKey()), cmp.Compare(q.age, best.age)) > 0 {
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

// ReserveDownload returns the most important range of at most maxBytes that the disk lacks, or nil. It considers
// the shards of minRole and above. Among equals, it prefers the table that reads have missed most.
func (c *Cache) ReserveDownload(maxBytes int64, minRole Role) *Download {
	d := c.disk
	d.mutex.Lock()
	defer d.unlock()
	room := d.measureFillRoom()
	q := d.selectFillQueue(minRole, &room)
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
	if d.isPaced(q, &room) {
		d.nextScatteredAt = d.now + scatteredInterval
	}
	reserved := d.reserve(t, d.selectWindow(t, q.class, maxBytes, &room), d.getFillRoom)
	if len(reserved.ranges) == 0 {
		return nil
	}
	span := chunkRange{reserved.ranges[0].start, reserved.ranges[len(reserved.ranges)-1].end}
	return &Download{Table: t.id, Range: d.getLocation(span, t.sizeBytes), disk: d, reserved: reserved}
}

// selectWindow returns the chunks that may share a GET with a table's first absent one of class.
func (d *diskCache) selectWindow(t *cachedTable, class chunkClass, maxBytes int64, room *fillRoom) chunkRange {
	all := d.getAllChunks(t)
	first, maxCount := all.end, int(max(maxBytes/d.chunkBytes, 1))
	for equal, c := range t.chunks.iterate(all) {
		if c.getState() == chunkAbsent && c.getClass() == class {
			first = equal.start
			break
		}
	}
	// Aligned windows divide a table into the fewest GETs.
	hasRoom := room[t.getPriority(classCold)] >= min(maxBytes, t.sizeBytes+pageBytes)
	if hasRoom && (class != classIndex || t.sizeBytes <= min(maxBytes, maxWholeDownloadBytes)) {
		first = first / maxCount * maxCount
	}
	return chunkRange{first, min(first+maxCount, all.end)}
}

// MeasureBacklogs returns the shards with tables of which the fill has yet to store something, each with the bytes
// of those tables that are not stored.
func (c *Cache) MeasureBacklogs() map[record.ShardID]int64 {
	d := c.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlogs, room := map[record.ShardID]int64{}, d.measureFillRoom()
	for _, shard := range d.shards {
		backlogBytes := shard.reservedBytes
		for q, sizeBytes := range shard.backlogs {
			if d.canFill(q, &room) || d.isScarce && q.isUninspected {
				backlogBytes += sizeBytes
			}
		}
		if backlogBytes > 0 || d.isScarce && shard.uninspectedCount > 0 {
			backlogs[shard.id] = backlogBytes
		}
	}
	return backlogs
}
