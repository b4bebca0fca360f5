package cache

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Claim asks the cache to keep the tables that a shard is read from.
type Claim struct {
	Shard record.ShardID
	Role  Role
	// Manifest is nil for RoleNone.
	Manifest *manifest.Manifest
	// ErasedIndex is the log index through which the tables have no bytes of a deleted account.
	ErasedIndex uint64
}

func getFileBytes(info *table.Info) int64 { return info.GetMetadataLocation().End() }

// isTable accepts a nil receiver.
func (t *cachedTable) isTable(info *table.Info) bool {
	return t != nil && t.id == info.ID && t.checksum == info.MetadataChecksum && t.sizeBytes == getFileBytes(info)
}

func (d *diskCache) findTable(info *table.Info) *cachedTable {
	if t := d.tables.get(info.ID); t.isTable(info) {
		return t
	}
	return nil
}

func (d *diskCache) addTable(id table.ID, checksum uint32, sizeBytes int64) *cachedTable {
	t := &cachedTable{id: id, checksum: checksum, sizeBytes: sizeBytes, claimedAt: d.now}
	if d.files != nil {
		t.fileName = d.formatFileName(id, checksum, sizeBytes)
		t.chunks = make([]chunk, divideRoundingUp(sizeBytes, d.chunkBytes))
		t.storedChunks, t.readChunks = newChunkSet(len(t.chunks)), newChunkSet(len(t.chunks))
		last := len(t.chunks) - 1
		t.indexStart, t.missingBytes[classCold] = len(t.chunks), int64(last)*d.chunkBytes+d.getAllocatedBytes(t, last)
	}
	d.tables.set(id, t)
	d.order = append(d.order, t)
	return t
}

// findOrAddTable replaces a table of the same ID with other content, which is from a bucket that has since
// been restored.
func (d *diskCache) findOrAddTable(info *table.Info) *cachedTable {
	t := d.findTable(info)
	if t == nil {
		if other := d.tables.get(info.ID); other != nil {
			d.removeTables(func(t *cachedTable) bool { return t == other })
		}
		t = d.addTable(info.ID, info.MetadataChecksum, getFileBytes(info))
	}
	if info.KeyBytes > 0 && t.indexStart == len(t.chunks) {
		t.uninspected = info
	}
	t.info = info
	d.setIndexStart(t, int(info.GetKeyLocation().Offset/d.chunkBytes))
	return t
}

func (d *diskCache) removeTables(isRemoved func(*cachedTable) bool) {
	d.order = slices.DeleteFunc(d.order, func(t *cachedTable) bool {
		if !isRemoved(t) {
			return false
		}
		d.clearFile(t)
		d.tables.delete(t.id)
		return true
	})
}

// isNew reports whether the table was just written, and has yet to be claimed.
func (t *cachedTable) isNew() bool { return t.shard == nil && t.role == RoleOwner }

// Update applies claims, each of which replaces its shard's last. It purges, from disk and memory,
// the tables that a claim no longer names, and those that none has named for retention. now is the
// time since the cache was opened.
func (c *Cache) Update(now time.Duration, claims []Claim, retention time.Duration) {
	d := c.disk
	d.mutex.Lock()
	d.now = now
	d.recordUnlockedReads()
	for _, claim := range claims {
		d.applyClaim(claim)
	}
	d.removeTables(func(t *cachedTable) bool {
		return t.shard == nil && (now-t.claimedAt >= retention || !t.isNew() && d.shards[t.id.Shard] != nil)
	})
	d.clearReadFlags()
	d.decayHeat()
	c.memory.retainTables(func(id table.ID) bool { return d.tables.get(id) != nil })
	d.unlock()
	if c.HasDisk() {
		d.updateLimit()
		c.memory.setOverflowBytes(d.shrinkOverflow())
	}
}

func (d *diskCache) applyClaim(claim Claim) {
	previous, next := d.shards[claim.Shard], &claim
	d.shards[claim.Shard] = next
	if claim.Role == RoleNone {
		delete(d.shards, claim.Shard)
	}
	for info, tableAge := range iterateTables(claim.Manifest) {
		t := d.findOrAddTable(info)
		if t.shard == nil {
			t.claimedAt = d.now
		}
		t.shard = next
		d.setRank(t, claim.Role, tableAge)
	}
	if previous == nil {
		return
	}
	for info := range iterateTables(previous.Manifest) {
		if t := d.findTable(info); t != nil && t.shard == previous {
			t.shard, t.claimedAt = nil, d.now
			d.setRank(t, RoleNone, ageOld)
		}
	}
}

// Purge removes the tables of a shard that neither its claim nor uncommitted names. It reports whether no
// file is left that may hold an account which the shard deleted through erasedIndex.
func (c *Cache) Purge(id record.ShardID, erasedIndex uint64, uncommitted []table.ID) bool {
	d := c.disk
	d.mutex.Lock()
	d.removeTables(func(t *cachedTable) bool {
		return t.shard == nil && t.id.Shard == id && !slices.Contains(uncommitted, t.id)
	})
	c.memory.retainTables(func(id table.ID) bool { return d.tables.get(id) != nil })
	d.unlock()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	isRemoving := slices.ContainsFunc(d.removals, func(t *cachedTable) bool { return t.id.Shard == id })
	return !isRemoving && (d.shards[id] == nil || d.shards[id].ErasedIndex >= erasedIndex)
}

// ListErasedIndexes returns, for each shard with a claim or a table, the log index through which no file has a
// deleted account. A table that no claim names, or that is being removed, may have any.
func (c *Cache) ListErasedIndexes() map[record.ShardID]uint64 {
	d, indexes := c.disk, map[record.ShardID]uint64{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, claim := range d.shards {
		indexes[id] = claim.ErasedIndex
	}
	for _, t := range d.order {
		if t.shard == nil {
			indexes[t.id.Shard] = 0
		}
	}
	for _, t := range d.removals {
		indexes[t.id.Shard] = 0
	}
	return indexes
}
