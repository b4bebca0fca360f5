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

// claimedRun is a run of a claim.
type claimedRun struct {
	tables manifest.Run
	rank
	// The first entryCount tables have entries, so the fill's search for a bare one begins after them.
	entryCount int
}

type claimedTable struct {
	info *table.Info
	rank
	// claimNumber is that of the last claim that has changed the table's run.
	claimNumber uint32
}

// shardCatalog has the last claim of a shard, and the totals of its tables.
type shardCatalog struct {
	id          record.ShardID
	role        Role
	manifest    *manifest.Manifest
	erasedIndex uint64
	claimNumber uint32
	// runs is replaced, not edited, but for entryCount.
	runs   []claimedRun
	tables map[table.ID]claimedTable
	// claimBytes is the memory of the manifest, runs and tables.
	claimBytes int64
	// unclaimed has the shard's other entries, by claimedAt.
	unclaimed tableQueue
	// heated has those that have had heat since the last decay.
	heated tableQueue
	// removalCount counts the files that have yet to be removed.
	removalCount int

	priorityTotals
	// backlogs has the shard's part of each fillQueue.backlogBytes, unless that is 0.
	backlogs map[*fillQueue]int64
	// downloadingBytes is the size of the running downloads for the working set.
	downloadingBytes int64
}

func (d *diskCache) getShard(id record.ShardID) *shardCatalog {
	shard := d.shardsByID[id]
	if shard == nil {
		shard = &shardCatalog{id: id, heated: tableQueue{kind: kindHeat}, backlogs: map[*fillQueue]int64{}}
		d.shardsByID[id], d.shards = shard, append(d.shards, shard)
	}
	return shard
}

func (d *diskCache) findClaim(id table.ID) (claimed claimedTable, isClaimed bool) {
	if shard := d.shardsByID[id.Shard]; shard != nil {
		claimed, isClaimed = shard.tables[id]
	}
	return claimed, isClaimed
}

func (d *diskCache) findClaimedTable(info *table.Info) (_ claimedTable, isClaimed bool) {
	claimed, isFound := d.findClaim(info.ID)
	return claimed, isFound && getIdentity(claimed.info) == getIdentity(info)
}

// rewindRuns follows the removal of an entry, which may be of any run.
func (s *shardCatalog) rewindRuns() {
	for index := range s.runs {
		s.runs[index].entryCount = 0
	}
}

// Update applies claims, each of which replaces its shard's last. It purges, from disk and memory,
// the tables that a claim no longer names, and those that none has named for retention. now is the
// time since the cache was opened.
func (c *Cache) Update(now time.Duration, claims []Claim, retention time.Duration) {
	d := c.getDisk()
	d.mutex.Lock()
	d.now = now
	d.recordUnlockedReads()
	d.mutex.Unlock()
	for _, claim := range claims {
		d.applyClaim(claim)
	}
	d.mutex.Lock()
	for _, shard := range d.shards {
		isExpired := func(t *cachedTable) bool { return now-t.claimedAt >= retention }
		if oldest := shard.unclaimed.getFirst(); oldest != nil && (shard.role != RoleNone || isExpired(oldest)) {
			d.removeUnclaimed(shard, func(t *cachedTable) bool {
				return isExpired(t) || !t.isNew() && shard.role != RoleNone
			})
		}
	}
	d.endDelays()
	d.decayHeat()
	c.finishRemovals()
	c.maybeReopen(now)
	if c.HasDisk() {
		c.getDisk().updateLimit()
	}
	c.chargeMemory()
}

// applyClaim visits only the tables of the runs that have changed.
func (d *diskCache) applyClaim(claim Claim) {
	runs, claimBytes := listClaimedRuns(claim), int64(0)
	if claim.Manifest != nil {
		claimBytes = claim.Manifest.EstimateMemoryBytes()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	shard := d.getShard(claim.Shard)
	previous := shard.runs
	shard.role, shard.manifest, shard.erasedIndex, shard.runs = claim.Role, claim.Manifest, claim.ErasedIndex, runs
	shard.claimNumber++
	for index, run := range runs {
		kept := slices.IndexFunc(previous, func(other claimedRun) bool {
			return other.rank == run.rank && slices.Equal(other.tables, run.tables)
		})
		if kept < 0 {
			d.claimRun(shard, run)
			continue
		}
		runs[index].entryCount = previous[kept].entryCount
		previous = slices.Concat(previous[:kept], previous[kept+1:])
	}
	for _, run := range previous {
		for _, info := range run.tables {
			if claimed, isFound := shard.tables[info.ID]; isFound && claimed.claimNumber != shard.claimNumber {
				d.releaseTable(shard, claimed)
			}
		}
	}
	if len(shard.tables) == 0 {
		// A map keeps its capacity.
		shard.tables = nil
	}
	claimBytes += claimMemoryBytes * int64(len(shard.tables))
	d.memoryBytes, shard.claimBytes = d.memoryBytes+claimBytes-shard.claimBytes, claimBytes
}

func (d *diskCache) claimRun(shard *shardCatalog, run claimedRun) {
	if shard.tables == nil {
		shard.tables = map[table.ID]claimedTable{}
	}
	for _, info := range run.tables {
		next := claimedTable{info, run.rank, shard.claimNumber}
		previous, wasClaimed := shard.tables[info.ID]
		if wasClaimed && getIdentity(previous.info) != getIdentity(info) {
			d.releaseTable(shard, previous)
			wasClaimed = false
		}
		shard.tables[info.ID] = next
		switch t := d.findTable(info); {
		case t == nil:
			if wasClaimed {
				d.countBareTable(shard, previous, -1)
			}
			d.countBareTable(shard, next, 1)
		case wasClaimed && t.rank == run.rank:
			t.info = info
		default:
			d.changeTable(t, func() {
				d.setInfo(t, info)
				t.isClaimed, t.rank = true, run.rank
			})
		}
	}
}

func (d *diskCache) releaseTable(shard *shardCatalog, claimed claimedTable) {
	delete(shard.tables, claimed.info.ID)
	if t := d.findTable(claimed.info); t != nil {
		d.changeTable(t, func() { t.isClaimed, t.claimedAt, t.rank = false, d.now, rank{} })
		return
	}
	d.countBareTable(shard, claimed, -1)
	d.forgotten = append(d.forgotten, claimed.info.ID)
}

func (d *diskCache) removeUnclaimed(shard *shardCatalog, isRemoved func(*cachedTable) bool) {
	for _, item := range slices.Backward(slices.Clone(shard.unclaimed.items)) {
		if isRemoved(item.table) {
			d.removeEntry(item.table)
		}
	}
}

// finishRemovals drops the blocks and files of the tables that have left the catalog, and releases the mutex.
func (c *Cache) finishRemovals() {
	d := c.getDisk()
	candidates := append(d.forgotten, c.memory.takeNewTables()...)
	d.forgotten = nil
	c.memory.removeTables(slices.DeleteFunc(candidates, func(id table.ID) bool {
		_, isClaimed := d.findClaim(id)
		return isClaimed || d.index.find(id) != nil
	}))
	d.removeFiles(&d.removals)
	d.removeForeignFiles()
	d.removeUnopenedFiles()
	d.unlock()
}

// Purge removes the tables of a shard that neither its claim nor uncommitted names. It reports whether no
// file is left that may hold an account which the shard deleted through erasedIndex.
func (c *Cache) Purge(id record.ShardID, erasedIndex uint64, uncommitted []table.ID) bool {
	d := c.getDisk()
	d.mutex.Lock()
	shard := d.getShard(id)
	d.removeUnclaimed(shard, func(t *cachedTable) bool { return !slices.Contains(uncommitted, t.id) })
	c.finishRemovals()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	isRemoving := shard.removalCount > 0 || d.hasUnknownFiles()
	return !isRemoving && (shard.role == RoleNone || shard.erasedIndex >= erasedIndex)
}

// ListErasedIndexes returns, for each shard with a claim or a table, the log index through which no file has a
// deleted account. A table that no claim names, or that is being removed, may have any. The result is nil if that holds
// for all shards.
func (c *Cache) ListErasedIndexes() map[record.ShardID]uint64 {
	d, indexes := c.getDisk(), map[record.ShardID]uint64{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasUnknownFiles() {
		return nil
	}
	for _, shard := range d.shards {
		if shard.unclaimed.Len() > 0 || shard.removalCount > 0 {
			indexes[shard.id] = 0
		} else if shard.role != RoleNone {
			indexes[shard.id] = shard.erasedIndex
		}
	}
	return indexes
}
