package cache

import "slices"

// Keys outrank all values, so on a disk that they fill even the most read record would cost a GET each time.
// Some tables are then demoted: all their keys count as deep, and stay only if they are read. Each pair of
// percentages of the limit has a gap, so that a checkpoint or a merge reverses nothing.
const (
	// Demotion starts and stops at these sizes of the whole owned index.
	startPercent, stopPercent = 100, 90
	// Meanwhile the rest of the index stays between these.
	demotionPercent, promotionPercent = 55, 50
)

func (t *cachedTable) sumIndexBytes() int64 {
	return t.usedBytes[classIndex] + t.missingBytes[classIndex]
}

func (t *cachedTable) isOwned() bool { return t.shard != nil && t.role == RoleOwner }

func (d *diskCache) limitKeys() {
	var indexBytes, demotedBytes int64
	for _, t := range d.order {
		if t.isOwned() {
			indexBytes, demotedBytes = indexBytes+t.sumIndexBytes(), demotedBytes+t.demotedBytes
		}
	}
	getPercent := func(sizeBytes int64) int64 { return 100 * sizeBytes / max(d.limitBytes, 1) }
	wholePercent := getPercent(indexBytes + demotedBytes)
	isLimited := wholePercent >= startPercent || demotedBytes > 0 && wholePercent >= stopPercent
	// The disk is least likely to have the tables that came last.
	for _, t := range slices.Backward(d.order) {
		isCandidate := t.isOwned() && t.age <= ageNewer && t.demotedBytes == 0
		if isCandidate && isLimited && getPercent(indexBytes) > demotionPercent {
			d.demoteKeys(t)
			indexBytes -= t.demotedBytes
		}
	}
	for _, t := range d.order {
		if t.demotedBytes > 0 && (!isLimited || getPercent(indexBytes+t.info.KeyBytes) <= promotionPercent) {
			d.predictClass(t, d.getContainedChunks(t, t.info.GetKeyLocation()), classCold)
			t.demotedBytes, t.uninspected = 0, t.info
			indexBytes += t.info.KeyBytes
		}
	}
}

func (d *diskCache) demoteKeys(t *cachedTable) {
	previousBytes := t.sumIndexBytes()
	d.predictClass(t, d.getContainedChunks(t, t.info.GetKeyLocation()), classDeepKeys)
	t.demotedBytes = previousBytes - t.sumIndexBytes()
	if t.demotedBytes > 0 {
		t.uninspected = nil
	}
}
