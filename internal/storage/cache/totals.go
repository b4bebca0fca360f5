package cache

import "unsafe"

// Nothing that runs regularly may walk the catalog. So each change of a table subtracts it from all totals, adds it
// again, and moves it to the queues that its new state calls for.

// The memory of an entry with its items in the index and the queues, and that of a claim of a table.
const (
	entryMemoryBytes = int64(unsafe.Sizeof(cachedTable{})) + 128
	claimMemoryBytes = 64
)

// priorityTotals divides the chunks of some tables.
type priorityTotals struct {
	// usedBytes has the stored and reserved chunks, and missingBytes the others of claimed tables.
	usedBytes, missingBytes [priorityCount]int64
}

// sumUsedBytes returns the size of the chunks of priority lowest and above.
func (p *priorityTotals) sumUsedBytes(lowest priority) (sizeBytes int64) {
	for _, usedBytes := range p.usedBytes[lowest:] {
		sizeBytes += usedBytes
	}
	return sizeBytes
}

// ownedTotals sums over the claimed tables of RoleOwner.
type ownedTotals struct {
	Warmth
	indexBytes, workingSetBytes int64
}

// catalogTotals sums over all entries and bare tables.
type catalogTotals struct {
	priorityTotals
	owned    ownedTotals
	followed Warmth
	// memoryBytes also covers the claims' manifests.
	memoryBytes int64
}

// changeTable calls change, which may alter what the totals and queues depend on. Calls may nest.
func (d *diskCache) changeTable(t *cachedTable, change func()) {
	isOutermost := d.beginChange(t)
	change()
	if isOutermost {
		d.endChange(t)
	}
}

func (d *diskCache) beginChange(t *cachedTable) (isOutermost bool) {
	if t.isChanging {
		return false
	}
	t.isChanging = true
	d.countEntry(t, -1)
	return true
}

func (d *diskCache) endChange(t *cachedTable) {
	if t.hasStoredChanged {
		t.stored.Store(t.chunks.copyStored())
	}
	t.isChanging, t.hasStoredChanged = false, false
	d.queueForFill(t, d.countEntry(t, 1))
	d.queueForEviction(t)
	d.queueForLayout(t)
}

// countEntry is countTable, with the entry's memory.
func (d *diskCache) countEntry(t *cachedTable, sign int64) *fillQueue {
	if t.isRemoved {
		return nil
	}
	sizeBytes := entryMemoryBytes + int64(cap(t.chunks))*int64(unsafe.Sizeof(extent(0)))
	if stored := t.stored.Load(); stored != nil {
		sizeBytes += int64(cap(*stored)) * int64(unsafe.Sizeof(extent(0)))
	}
	d.memoryBytes += sign * sizeBytes
	return d.countTable(t, sign)
}

// countBareTable is countTable for a claimed table without an entry.
func (d *diskCache) countBareTable(shard *shardCatalog, claimed claimedTable, sign int64) {
	if d.files == nil {
		return
	}
	t := cachedTable{
		tableIdentity: getIdentity(claimed.info), shard: shard, info: claimed.info, rank: claimed.rank,
		isClaimed: true, isUninspected: hasColdKeys(claimed.info),
	}
	for _, predicted := range d.divideChunks(claimed.info) {
		t.missingBytes[predicted.class] = int32(d.getAllocatedBytes(&t, predicted.chunkRange))
	}
	d.countTable(&t, sign)
}

// countTable adds a table to the totals of the node and its shard, or with a sign of -1 subtracts it. It returns the
// fill's queue for the table, or nil.
func (d *diskCache) countTable(t *cachedTable, sign int64) *fillQueue {
	var usedBytes, missingBytes int64
	for class := range chunkClassCount {
		used, missing := sign*int64(t.usedBytes[class]), sign*int64(t.missingBytes[class])
		if !t.isClaimed {
			missing = 0
		}
		if used == 0 && missing == 0 {
			continue
		}
		level := t.getPriority(class)
		for _, totals := range [...]*priorityTotals{&d.priorityTotals, &t.shard.priorityTotals} {
			totals.usedBytes[level] += used
			totals.missingBytes[level] += missing
		}
		usedBytes, missingBytes = usedBytes+used, missingBytes+missing
	}
	if !t.isClaimed {
		return nil
	}
	warmth := &d.followed
	if t.role == RoleOwner {
		warmth = &d.owned.Warmth
		d.owned.indexBytes += sign * (t.info.KeyBytes + t.info.MetadataBytes)
		d.owned.workingSetBytes += sign * t.sumWorkingSetBytes()
	}
	warmth.TotalBytes += usedBytes + missingBytes
	warmth.StoredBytes += usedBytes - sign*int64(t.reservedBytes)
	return d.countBacklog(t, missingBytes)
}

// isInWorkingSet requires a claimed table. One of an earlier format has first pages anywhere.
func (t *cachedTable) isInWorkingSet(class chunkClass) bool {
	return class >= classHotSection || !t.info.HasSections
}

func (t *cachedTable) sumWorkingSetBytes() (sizeBytes int64) {
	for class := range chunkClassCount {
		if t.isInWorkingSet(class) {
			sizeBytes += int64(t.usedBytes[class] + t.missingBytes[class])
		}
	}
	return sizeBytes
}
