package cache

import (
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// tableIdentity tells a table from one of the same ID with other content, which is from a bucket that has since been
// restored.
type tableIdentity struct {
	id        table.ID
	checksum  uint32
	sizeBytes int64
}

func getFileBytes(info *table.Info) int64 { return info.GetMetadataLocation().End() }

func getIdentity(info *table.Info) tableIdentity {
	return tableIdentity{info.ID, info.MetadataChecksum, getFileBytes(info)}
}

// cachedTable is the entry of a table that has a file, or chunks with heat. A claimed table without one is bare.
type cachedTable struct {
	// Reads use the fields through number without the mutex.
	tableIdentity
	// next continues the chain of tableIndex. It stays valid after the entry's removal, for lookups that are at it.
	next atomic.Pointer[cachedTable]
	// stored is the last chunks.copyStored.
	stored atomic.Pointer[chunkMap]
	// openFile is the directory's last handle of the file. It may have been closed since.
	openFile atomic.Pointer[os.File]
	// number is the entry's index in diskCache.entries.
	number int32

	// The totals and queues depend on the fields through needsRemoval, which change only within changeTable.

	shard *shardCatalog
	// info is nil for a file of an earlier process that no claim has named.
	info   *table.Info
	chunks chunkMap
	// usedBytes and missingBytes divide the chunks of each class.
	usedBytes, missingBytes [chunkClassCount]int32
	// reservedBytes is the part of usedBytes that is yet to be written.
	reservedBytes int32
	missCount     int32
	// claimedAt is when isClaimed last changed.
	claimedAt time.Duration
	rank
	isClaimed bool
	// isUninspected says that the table's cold keys have yet to be found.
	isUninspected bool
	// isDelayed keeps the fill from the table until retryAt.
	isDelayed    bool
	isRemoved    bool
	needsRemoval bool

	isChanging, hasStoredChanged bool
	hasFile                      bool
	failureCount                 uint8
	// evictionIndex is the chunk at which the next eviction begins.
	evictionIndex int32
	// clearCount counts the times that the file was cleared, which voids its reservations.
	clearCount int32
	// userCount counts the changes of the file in progress. A write would create a removed file again.
	userCount               int32
	retryAt, removalRetryAt time.Duration
	queues                  queuePositions
}

// isStored takes no lock. A removed entry has no stored chunk.
func (t *cachedTable) isStored(chunks chunkRange) bool {
	stored := t.stored.Load()
	if stored == nil {
		return false
	}
	index := stored.search(chunks.start)
	return (*stored)[index].getChunk() == chunkStored && chunks.end <= stored.getRange(index).end
}

// isNew reports whether the table was just written, and has yet to be claimed.
func (t *cachedTable) isNew() bool { return !t.isClaimed && t.role == RoleOwner }

func (t *cachedTable) hasUsedChunks() bool { return t.usedBytes != [chunkClassCount]int32{} }

func (t *cachedTable) hasHeat() bool {
	return slices.ContainsFunc(t.chunks, func(e extent) bool { return e.getChunk().getHeat() > 0 })
}

// findTable returns the entry of a table, or nil. It takes no lock.
func (d *diskCache) findTable(info *table.Info) *cachedTable {
	if t := d.index.find(info.ID); t != nil && t.tableIdentity == getIdentity(info) {
		return t
	}
	return nil
}

// addEntry requires that there is none of the same ID.
func (d *diskCache) addEntry(identity tableIdentity) *cachedTable {
	t := &cachedTable{
		tableIdentity: identity, shard: d.getShard(identity.id.Shard), chunks: chunkMap{0}, claimedAt: d.now,
		number: int32(len(d.entries)), isChanging: true,
	}
	if last := len(d.freeNumbers) - 1; last >= 0 {
		t.number, d.freeNumbers = d.freeNumbers[last], d.freeNumbers[:last]
		d.entries[t.number] = t
	} else {
		d.entries = append(d.entries, t)
	}
	d.countChunks(t, d.getAllChunks(t), chunkAbsent, 1)
	d.endChange(t)
	d.index.add(t)
	return t
}

// setInfo tells an entry where its sections are. It belongs within changeTable.
func (d *diskCache) setInfo(t *cachedTable, info *table.Info) {
	if t.info == nil {
		for _, predicted := range d.divideChunks(info) {
			d.predictClass(t, predicted.chunkRange, predicted.class)
		}
		t.isUninspected = hasColdKeys(info)
	}
	t.info = info
}

// findOrAddTable replaces the entry of a table with the same ID and other content.
func (d *diskCache) findOrAddTable(info *table.Info) *cachedTable {
	t := d.findTable(info)
	if t != nil && t.info != nil {
		return t
	}
	if t == nil {
		if other := d.index.find(info.ID); other != nil {
			d.removeEntry(other)
		}
		t = d.addEntry(getIdentity(info))
	}
	d.changeTable(t, func() {
		d.setInfo(t, info)
		if claimed, isClaimed := d.findClaimedTable(info); isClaimed {
			d.countBareTable(t.shard, claimed, -1)
			t.isClaimed, t.rank = true, claimed.rank
		}
	})
	return t
}

// findOrAddClaimedTable returns nil for a table that has neither an entry nor a claim.
func (d *diskCache) findOrAddClaimedTable(info *table.Info) *cachedTable {
	if _, isClaimed := d.findClaimedTable(info); isClaimed {
		return d.findOrAddTable(info)
	}
	return d.findTable(info)
}

// removeEntry also removes the file. A table that is still claimed becomes bare.
func (d *diskCache) removeEntry(t *cachedTable) {
	d.changeTable(t, func() {
		t.isRemoved = true
		d.clearFile(t)
	})
	t.setQueue(kindHeat, nil, 0)
	d.index.remove(t)
	d.entries[t.number], d.freeNumbers = nil, append(d.freeNumbers, t.number)
	if t.isClaimed {
		d.countBareTable(t.shard, t.shard.tables[t.id], 1)
		t.shard.rewindRuns()
	} else {
		d.forgotten = append(d.forgotten, t.id)
	}
}

// maybeRemoveEntry makes a claimed table bare if its entry records nothing more than that would.
func (d *diskCache) maybeRemoveEntry(t *cachedTable) {
	isUnused := t.isClaimed && !t.isRemoved && !t.hasFile && !t.hasUsedChunks() && t.failureCount == 0
	if isUnused && !t.hasHeat() {
		d.removeEntry(t)
	}
}

// tableIndex is a hash table of fixed size. A lookup takes no lock; changes require the catalog's mutex.
type tableIndex []atomic.Pointer[cachedTable]

// findLink returns the entry of id and the pointer to it, or nil and the end of its chain.
func (x tableIndex) findLink(id table.ID) (*atomic.Pointer[cachedTable], *cachedTable) {
	link := &x[selectSlot(hashTableID(id), len(x))]
	t := link.Load()
	for ; t != nil && t.id != id; t = link.Load() {
		link = &t.next
	}
	return link, t
}

func (x tableIndex) find(id table.ID) *cachedTable {
	_, t := x.findLink(id)
	return t
}

func (x tableIndex) add(t *cachedTable) {
	link, _ := x.findLink(t.id)
	link.Store(t)
}

func (x tableIndex) remove(t *cachedTable) {
	link, _ := x.findLink(t.id)
	link.Store(t.next.Load())
}
