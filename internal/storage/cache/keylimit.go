package cache

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// Keys outrank all values, so on a disk that they fill even the most read record would cost a GET each time.
// Some tables are then demoted: all their keys count as deep, and stay only if they are read. Each pair of
// percentages of the limit has a gap, so that a checkpoint or a merge reverses nothing.
const (
	// Demotion starts and stops at these sizes of the whole owned index.
	startPercent, stopPercent = 100, 90
	// Meanwhile the rest of the index stays between these.
	demotionPercent, promotionPercent = 55, 50
	// maxKeyChangeCount bounds the work of one Update.
	maxKeyChangeCount = 4096
)

func (t *cachedTable) sumIndexBytes() int32 {
	return t.usedBytes[classIndex] + t.missingBytes[classIndex]
}

func (d *diskCache) getPercentOfLimit(sizeBytes int64) int64 {
	return 100 * sizeBytes / max(d.limitBytes, 1)
}

func (d *diskCache) limitKeys() {
	wholePercent := d.getPercentOfLimit(d.owned.indexBytes + d.owned.demotedBytes)
	isLimited := wholePercent >= startPercent || d.owned.demotedBytes > 0 && wholePercent >= stopPercent
	if isLimited {
		d.demoteTables()
	}
	for range min(d.demoted.Len(), maxKeyChangeCount) {
		t := d.demoted.getFirst()
		if isLimited && d.getPercentOfLimit(d.owned.indexBytes+t.info.KeyBytes) > promotionPercent {
			return
		}
		d.changeTable(t, func() {
			d.predictClass(t, d.getContainedChunks(t, t.info.GetKeyLocation()), classIndex)
			t.demotedBytes, t.isUninspected, t.shard.isFullyDemoted = 0, true, false
		})
	}
}

// demoteTables begins with the tables that came last, which the disk is least likely to have.
func (d *diskCache) demoteTables() {
	count := 0
	for _, shard := range slices.Backward(d.shards) {
		if shard.role != RoleOwner || shard.isFullyDemoted {
			continue
		}
		for _, run := range slices.Backward(shard.runs) {
			for index := len(run.tables) - 1; index >= 0 && run.age <= ageNewer; index-- {
				if d.getPercentOfLimit(d.owned.indexBytes) <= demotionPercent || count == maxKeyChangeCount {
					return
				}
				if d.demoteKeys(run.tables[index]) {
					count++
				}
			}
		}
		shard.isFullyDemoted = true
	}
}

func (d *diskCache) demoteKeys(info *table.Info) (isDemoted bool) {
	if info.KeyBytes < d.chunkBytes {
		return false
	}
	t := d.findOrAddTable(info)
	if t.demotedBytes > 0 {
		return false
	}
	d.changeTable(t, func() {
		previousBytes := t.sumIndexBytes()
		d.predictClass(t, d.getContainedChunks(t, info.GetKeyLocation()), classDeepKeys)
		t.demotedBytes = previousBytes - t.sumIndexBytes()
		t.isUninspected = t.isUninspected && t.demotedBytes == 0
	})
	return t.demotedBytes > 0
}
