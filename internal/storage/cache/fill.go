package cache

import (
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

// findFillClass returns the most important class of which a table lacks chunks that the fill would store.
func (d *diskCache) findFillClass(t *cachedTable, room *fillRoom) (_ chunkClass, isFound bool) {
	if t.shard == nil || t.needsRemoval || d.now < t.retryAt {
		return 0, false
	}
	for distance := range chunkClassCount {
		class := classIndex - distance
		if class != classIndex && d.isScarce && t.uninspected != nil {
			break
		}
		missingBytes := t.missingBytes[class]
		// A miss costs a GET only if it happens, so an owner's GET in advance must prevent many, as after a failover.
		isWorthGet := class > classRead && missingBytes >= max(t.sizeBytes/minYieldDivisor, minYieldCount*d.chunkBytes)
		isLeftToReads := t.role == RoleOwner && !isWorthGet && d.isScattered(t, class, room)
		if missingBytes > 0 && min(missingBytes, d.chunkBytes) <= room[t.getPriority(class)] && !isLeftToReads {
			return class, true
		}
	}
	return 0, false
}

// isScattered reports whether class is of chunks that reads have chosen, and the disk has no room for the others.
func (d *diskCache) isScattered(t *cachedTable, class chunkClass, room *fillRoom) bool {
	return (class == classNear || class >= classRead && class <= classHot) &&
		room[t.getPriority(classCold)] < d.chunkBytes
}

// awaitsOwnedLayouts reports whether owned values will take the free space as soon as their keys have been inspected.
func (d *diskCache) awaitsOwnedLayouts() bool {
	isAwaited := func(t *cachedTable) bool {
		return t.isOwned() && t.uninspected != nil && d.now >= t.retryAt
	}
	return d.isScarce && d.stats.Load().Owned.TotalBytes > d.limitBytes && slices.ContainsFunc(d.order, isAwaited)
}

// ReserveDownload returns the most important range of at most maxBytes that the disk lacks, or nil. It considers
// the shards of minRole and above. Among equals, it prefers the table that reads have missed most.
func (c *Cache) ReserveDownload(maxBytes int64, minRole Role) *Download {
	d := c.disk
	d.mutex.Lock()
	defer d.unlock()
	room := d.measureFillRoom()
	isPaced := func(t *cachedTable, class chunkClass) bool {
		return t.role == RoleSuccessor && d.isScattered(t, class, &room)
	}
	if d.awaitsOwnedLayouts() {
		minRole = max(minRole, RoleIncoming)
	}
	var best *cachedTable
	var bestClass chunkClass
	for _, t := range d.order {
		class, isFound := d.findFillClass(t, &room)
		if !isFound || t.role < minRole || d.now < d.nextScatteredAt && isPaced(t, class) {
			continue
		}
		if best == nil || t.getPriority(class) > best.getPriority(bestClass) ||
			t.getPriority(class) == best.getPriority(bestClass) && t.missCount > best.missCount {
			best, bestClass = t, class
		}
	}
	if best == nil {
		return nil
	}
	if isPaced(best, bestClass) {
		d.nextScatteredAt = d.now + scatteredInterval
	}
	reserved := d.reserve(best, d.selectWindow(best, bestClass, maxBytes, &room), d.getFillRoom)
	if len(reserved.ranges) == 0 {
		return nil
	}
	span := chunkRange{reserved.ranges[0].start, reserved.ranges[len(reserved.ranges)-1].end}
	return &Download{Table: best.id, Range: d.getLocation(span, best.sizeBytes), disk: d, reserved: reserved}
}

// selectWindow returns the chunks that may share a GET with a table's first absent one of class.
func (d *diskCache) selectWindow(t *cachedTable, class chunkClass, maxBytes int64, room *fillRoom) chunkRange {
	first, maxCount := 0, int(max(maxBytes/d.chunkBytes, 1))
	for first < len(t.chunks) && (t.chunks[first].getState() != chunkAbsent || t.getClass(first) != class) {
		first++
	}
	// Aligned windows divide a table into the fewest GETs.
	hasRoom := room[t.getPriority(classCold)] >= min(maxBytes, t.sizeBytes+pageBytes)
	if hasRoom && (class != classIndex || t.sizeBytes <= min(maxBytes, maxWholeDownloadBytes)) {
		first = first / maxCount * maxCount
	}
	return chunkRange{first, min(first+maxCount, len(t.chunks))}
}

// MeasureBacklogs returns the shards with tables of which the fill has yet to store something, each with the bytes
// of those tables that are not stored.
func (c *Cache) MeasureBacklogs() map[record.ShardID]int64 {
	d := c.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlogs, room := map[record.ShardID]int64{}, d.measureFillRoom()
	for _, t := range d.order {
		_, isMissing := d.findFillClass(t, &room)
		if !isMissing && t.reservedBytes == 0 && !d.needsLayout(t) {
			continue
		}
		backlogBytes := t.reservedBytes
		for _, missingBytes := range t.missingBytes {
			backlogBytes += missingBytes
		}
		backlogs[t.id.Shard] += backlogBytes
	}
	return backlogs
}
