package sim

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// GetObject returns the content of an object, or nil if it does not exist. The caller must not modify it.
func (c *Cluster) GetObject(key string) []byte { return c.bucket.objects[key].data }

// SnapshotBucket returns the content of every object, by key.
func (c *Cluster) SnapshotBucket() map[string][]byte {
	snapshot := make(map[string][]byte, len(c.bucket.objects))
	for key, object := range c.bucket.objects {
		snapshot[key] = object.data
	}
	return snapshot
}

// SetObject replaces an object as another program would, or deletes it if data is nil. The object
// counts as damaged until its original content is back, or a node replaces or deletes it. While any
// object is damaged, the checkers accept data_corrupt replies and exits, but no wrong result.
func (c *Cluster) SetObject(key string, data []byte) {
	c.checker.recordMapRollback()
	original, isDamaged := c.bucket.originals[key]
	if !isDamaged {
		original, c.bucket.damagedAt[key], c.bucket.lastDamageAt = c.GetObject(key), c.now, c.now
	}
	c.bucket.originals[key] = original
	if stream, _, isSlot := parseSlotKey(key); isSlot && logstream.IsSeal(len(original)) {
		// Without its clean seal, a process may have lost entries for all that a recovery knows.
		c.checker.getStream(stream).isClean = false
	}
	if bytes.Equal(data, original) {
		c.endDamage(key)
	}
	c.tracef("an operator sets %s to %d bytes; the original has %d", key, len(data), len(original))
	if data == nil {
		c.bucket.remove(key)
	} else {
		c.bucket.store(key, data)
	}
}

// RemoveObject deletes an object as another program would. See SetObject.
func (c *Cluster) RemoveObject(key string) { c.SetObject(key, nil) }

// RestoreObjects gives every damaged object its original content.
func (c *Cluster) RestoreObjects() {
	for _, key := range slices.Sorted(maps.Keys(c.bucket.originals)) {
		c.SetObject(key, c.bucket.originals[key])
	}
}

// precedesDamage reports whether request was sent before its object was damaged. It excludes the swap of a manifest
// whose sender still waits: that owner builds on its commit, so undoing it would be a second rollback. In an emptied
// bucket no owner can go on.
func (c *Cluster) precedesDamage(request *BucketRequest) bool {
	_, isManifest := manifest.ParseObjectKey(request.Key)
	isAwaited := !request.hasReply && !request.Process.isEnded
	isEmptied := c.GetObject(request.Key) == nil && c.GetObject(clustermap.Key) == nil
	return request.sentAt < c.bucket.damagedAt[request.Key] && (!isManifest || !isAwaited || isEmptied)
}

// fillsEmptiedSlot reports whether request seals a stream, or retries a commit that has lost, in a bucket that was
// emptied after its sender had checked the map.
func (c *Cluster) fillsEmptiedSlot(request *BucketRequest) bool {
	_, _, isSlot := parseSlotKey(request.Key)
	_, _, isNumbered := clustermap.ParseNumberedKey(request.Key)
	return (isNumbered || isSlot && logstream.IsSeal(len(request.Data))) && c.GetObject(clustermap.Key) == nil
}

// restoreMissingObjects is RestoreObjects for a program that overwrites no object.
func (c *Cluster) restoreMissingObjects() {
	for _, key := range slices.Sorted(maps.Keys(c.bucket.originals)) {
		if c.GetObject(key) == nil {
			c.SetObject(key, c.bucket.originals[key])
		}
	}
}

// markDroppedTablesLost applies if newer differs from older only by dropped tables. A rollback to older then
// leaves the same bucket as the loss of those tables, and is repaired by restoring them.
func (k *checker) markDroppedTablesLost(older, newer *manifest.Manifest) {
	named := older.CollectTableIDs()
	for id := range newer.CollectTableIDs() {
		if !named[id] {
			return
		}
	}
	for id := range named {
		if key := id.ObjectKey(); k.GetObject(key) == nil {
			k.bucket.originals[key], k.orphanedAt[key] = k.bucket.deleted[key], math.MaxInt64
		}
	}
}

func (c *Cluster) endDamage(key string) {
	if _, isDamaged := c.bucket.originals[key]; isDamaged {
		delete(c.bucket.originals, key)
		c.bucket.repairDeadline = c.now + readyTimeout
		c.bucket.repairDeadlineByKey[key] = c.bucket.repairDeadline
	}
}

// mayReportCorruption reports whether an object is damaged, or a node may not have noticed its repair.
func (c *Cluster) mayReportCorruption() bool {
	return len(c.bucket.originals) > 0 || c.now < c.bucket.repairDeadline
}

// mayBeMarkedCorrupt is mayReportCorruption for the objects of one shard.
func (c *Cluster) mayBeMarkedCorrupt(shard record.ShardID) bool {
	prefix := manifest.GetShardPrefix(shard)
	for key := range c.bucket.originals {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	for key, deadline := range c.bucket.repairDeadlineByKey {
		if strings.HasPrefix(key, prefix) && c.now < deadline {
			return true
		}
	}
	return false
}
