package cache

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Claim lists the tables that a shard is read from, the newest first. The cache keeps Resident
// whole on disk, and after those the metadata of History.
type Claim struct {
	Shard             record.ShardID
	Resident, History []*table.Info
	// ErasedIndex is the log index through which the tables have no bytes of a deleted account.
	ErasedIndex uint64
	// IsReleased says instead that the node no longer reads the shard.
	IsReleased bool
}

type cachedShard struct {
	Claim
	// isComplete is true if every file of the claim is stored or reserved.
	isComplete bool
}

type cachedTable struct {
	id       table.ID
	checksum uint32
	files    [kindCount]*cacheFile
	// shard is nil from unclaimedAt on. isNew is true if the table has yet to be claimed.
	shard             *cachedShard
	unclaimedAt       time.Duration
	isNew, isResident bool

	failureCount int
	retryAt      time.Duration
}

func (t *cachedTable) getPriority(kind fileKind) priority {
	switch {
	case kind == kindSparse:
		return priorityHistoryData
	case t.shard == nil && !t.isNew:
		return priorityUnclaimed
	case kind == kindMetadata && t.isResident:
		return priorityResidentMetadata
	case kind == kindMetadata:
		return priorityHistoryMetadata
	case t.isResident:
		return priorityResidentData
	}
	return priorityHistoryData
}

// addTable returns the table's entry. One with another checksum is from a bucket that has since
// been restored, and is replaced.
func (d *diskCache) addTable(id table.ID, checksum uint32) *cachedTable {
	if t := d.tables[id]; t != nil && t.checksum == checksum {
		return t
	} else if t != nil {
		d.removeTable(t)
	}
	t := &cachedTable{id: id, checksum: checksum, unclaimedAt: d.now}
	d.tables[id], d.unclaimed[id] = t, t
	return t
}

func (d *diskCache) removeTable(t *cachedTable) {
	for _, file := range t.files {
		d.evict(file)
	}
	delete(d.tables, t.id)
	delete(d.unclaimed, t.id)
}

// Update applies claims, each of which replaces its shard's last. It purges, from disk and memory,
// the tables that a claim no longer names, and those that none has named for retention. now is the
// time since the cache was opened.
func (c *Cache) Update(now time.Duration, claims []Claim, retention time.Duration) {
	d := c.disk
	d.mutex.Lock()
	defer d.unlock()
	d.now = now
	isClaimed := map[record.ShardID]bool{}
	for _, claim := range claims {
		d.applyClaim(claim)
		isClaimed[claim.Shard] = !claim.IsReleased
	}
	for _, t := range d.unclaimed {
		if now-t.unclaimedAt >= retention || !t.isNew && isClaimed[t.id.Shard] {
			d.removeTable(t)
		}
	}
	c.memory.retainTables(func(id table.ID) bool { return d.tables[id] != nil })
}

func sumSizeBytes(tables []*table.Info) (sizeBytes int64) {
	for _, info := range tables {
		sizeBytes += info.SizeBytes()
	}
	return sizeBytes
}

func (d *diskCache) applyClaim(claim Claim) {
	index := slices.IndexFunc(d.shards, func(shard *cachedShard) bool { return shard.Shard == claim.Shard })
	if index < 0 {
		index, d.shards = len(d.shards), append(d.shards, new(cachedShard))
	}
	previous, next := d.shards[index], &cachedShard{Claim: claim}
	if d.shards[index] = next; claim.IsReleased {
		d.shards = slices.Delete(d.shards, index, index+1)
	}
	d.residentBytes.Add(sumSizeBytes(claim.Resident) - sumSizeBytes(previous.Resident))
	for number, info := range slices.Concat(claim.Resident, claim.History) {
		t := d.addTable(info.ID, info.MetadataChecksum)
		t.shard, t.isNew, t.isResident = next, false, number < len(claim.Resident)
		delete(d.unclaimed, t.id)
		d.updatePriorities(t)
	}
	for _, info := range slices.Concat(previous.Resident, previous.History) {
		t := d.findTable(info)
		if t == nil || t.shard != previous {
			continue
		}
		if t.shard, t.unclaimedAt, d.unclaimed[t.id] = nil, d.now, t; !t.isResident {
			d.evict(t.files[kindData])
		}
		d.updatePriorities(t)
	}
}

// Download is a range of a table for which the disk has reserved room. Its holder must call Finish.
type Download struct {
	Info       *table.Info
	Range      table.Location
	IsResident bool

	disk  *diskCache
	files [kindSparse]*cacheFile
}

// Finish stores the bytes of Range, or ends the reservation if data is too short.
func (l *Download) Finish(data []byte) {
	for _, file := range l.files {
		switch {
		case file == nil:
		case len(data) < l.Range.StoredBytes:
			l.disk.discard(file)
		default:
			l.disk.write(file, l.Range.Slice(data, file.kind.getSection(l.Info)), 0)
		}
	}
}

// isDownloadable reports whether a file that the table's claim asks for is absent and can be stored.
func (d *diskCache) isDownloadable(info *table.Info, kind fileKind) bool {
	t, sizeBytes := d.findTable(info), roundToPages(kind.getSection(info).StoredBytes)
	return t != nil && isMissing(t, info, kind) && d.now >= t.retryAt && d.hasRoom(t.getPriority(kind), sizeBytes)
}

func isMissing(t *cachedTable, info *table.Info, kind fileKind) bool {
	return t.files[kind] == nil && (kind == kindMetadata || t.isResident && info.DataBytes > 0)
}

// reserveDownload returns one range with the table's missing sections, which are adjacent, or nil.
func (d *diskCache) reserveDownload(info *table.Info) *Download {
	var download *Download
	for _, kind := range [...]fileKind{kindMetadata, kindData} {
		if !d.isDownloadable(info, kind) {
			continue
		}
		t, section := d.findTable(info), kind.getSection(info)
		if download == nil {
			download = &Download{Info: info, IsResident: t.isResident, disk: d}
		}
		download.files[kind] = d.reserve(t, kind, section.StoredBytes)
		download.Range = table.Location{Offset: section.Offset, StoredBytes: section.StoredBytes + download.Range.StoredBytes}
	}
	return download
}

// ReserveDownloads returns the next downloads: the resident tables of one shard after another, and
// then the metadata of history. It stops at maxCount, or once they reach maxBytes.
func (c *Cache) ReserveDownloads(maxCount int, maxBytes int64) (downloads []*Download) {
	d := c.disk
	d.mutex.Lock()
	defer d.unlock()
	reserve := func(tables []*table.Info) {
		for index := 0; index < len(tables) && len(downloads) < maxCount && maxBytes > 0; index++ {
			if download := d.reserveDownload(tables[index]); download != nil {
				downloads, maxBytes = append(downloads, download), maxBytes-int64(download.Range.StoredBytes)
			}
		}
	}
	isIncomplete := func(info *table.Info) bool {
		t := d.findTable(info)
		return t != nil && (isMissing(t, info, kindMetadata) || isMissing(t, info, kindData))
	}
	for _, shard := range d.shards {
		if !shard.isComplete {
			reserve(shard.Resident)
		}
	}
	for _, shard := range d.shards {
		// On a full disk, this spares each call a pass over all history.
		if !shard.isComplete && (len(shard.History) == 0 || d.hasRoom(priorityHistoryMetadata, shard.History[len(shard.History)-1].MetadataBytes)) {
			reserve(shard.History)
			shard.isComplete = !slices.ContainsFunc(shard.Resident, isIncomplete) && !slices.ContainsFunc(shard.History, isIncomplete)
		}
	}
	return downloads
}

// IsCold reports whether a shard has a resident table that is being stored, or that
// ReserveDownloads has yet to return.
func (c *Cache) IsCold(id record.ShardID) bool {
	d := c.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isPending := func(info *table.Info, kind fileKind) bool {
		t := d.findTable(info)
		return t != nil && t.files[kind] != nil && t.files[kind].lengthBytes == 0 || d.isDownloadable(info, kind)
	}
	return slices.ContainsFunc(d.shards, func(shard *cachedShard) bool {
		return shard.Shard == id && slices.ContainsFunc(shard.Resident, func(info *table.Info) bool { return isPending(info, kindMetadata) || isPending(info, kindData) })
	})
}

// Purge removes the tables of a shard that neither its claim nor uncommitted names. It reports whether no
// file is left that may hold an account which the shard deleted through erasedIndex.
func (c *Cache) Purge(id record.ShardID, erasedIndex uint64, uncommitted []table.ID) bool {
	d := c.disk
	d.mutex.Lock()
	for _, t := range d.unclaimed {
		if t.id.Shard == id && !slices.Contains(uncommitted, t.id) {
			d.removeTable(t)
		}
	}
	c.memory.retainTables(func(id table.ID) bool { return d.tables[id] != nil })
	d.unlock()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !slices.ContainsFunc(d.evicted, func(file *cacheFile) bool { return file.owner.id.Shard == id }) &&
		!slices.ContainsFunc(d.shards, func(s *cachedShard) bool { return s.Shard == id && s.ErasedIndex < erasedIndex })
}
