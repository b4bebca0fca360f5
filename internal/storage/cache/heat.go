package cache

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// All heat is halved once misses have fetched decayTurnoverCount times the disk, or after maxDecayInterval.
	decayTurnoverCount = 2
	maxDecayInterval   = 6 * time.Hour
	// maxDecayExtentCount bounds the work of one Update.
	maxDecayExtentCount = 1 << 16
	// maxReadBatchCount bounds the reads that are counted while the mutex is held.
	maxReadBatchCount = 1024
)

// heatDecay lets recent reads outweigh old ones.
type heatDecay struct {
	missedBytes int64
	decayedAt   time.Duration
	// The running decay has yet to reach the first decayingCount entries.
	decayingCount int
	// counted has the chunks whose misses have added heat since the last Update, so that the blocks and attempts of
	// one query count once.
	counted map[chunkReference]bool
}

func (d *diskCache) raiseHeat(t *cachedTable, chunks chunkRange, minHeat uint8) {
	d.updateChunks(t, chunks, func(c chunk) chunk { return c.withHeat(max(c.getHeat(), minHeat)) })
}

func addRead(c chunk) chunk {
	if c.getClass() == classMetadata {
		return c
	}
	return c.withHeat(max(c.getHeat(), nearHeat) + 1)
}

func (d *diskCache) recordRead(t *cachedTable, chunks chunkRange) {
	for index := chunks.start; index < chunks.end; index++ {
		if reference := newChunkReference(t, index); !d.counted[reference] {
			d.counted[reference] = true
			d.updateChunks(t, chunkRange{index, index + 1}, addRead)
		}
	}
}

// recordUnlockedReads releases the mutex between batches. A read of an entry that has since been replaced warms the
// wrong chunk, which is harmless.
func (d *diskCache) recordUnlockedReads() {
	count := 0
	for reference := range d.reads.takeAll() {
		number, index := reference.split()
		if t := d.entries[number]; t != nil && !d.counted[reference] {
			d.updateChunks(t, chunkRange{index, index + 1}.intersect(d.getAllChunks(t)), addRead)
		}
		if count++; count%maxReadBatchCount == 0 {
			d.mutex.Unlock()
			d.mutex.Lock()
		}
	}
	clear(d.counted)
}

func (d *diskCache) decayHeat() {
	// Chunks with the highest heat cannot be told apart, so they must not fill the disk.
	isSaturated := d.isSpaceLow && d.usedBytes[priorityOwnedMostFrequent] > d.limitBytes/4
	isDue := isSaturated || d.missedBytes > decayTurnoverCount*d.limitBytes || d.now-d.decayedAt > maxDecayInterval
	if isDue && d.decayingCount == 0 {
		d.missedBytes, d.decayedAt, d.decayingCount = 0, d.now, len(d.entries)
	}
	for count := 0; count < maxDecayExtentCount && d.decayingCount > 0; count++ {
		d.decayingCount--
		if t := d.entries[d.decayingCount]; t != nil {
			count += len(t.chunks)
			d.updateChunks(t, d.getAllChunks(t), func(c chunk) chunk { return c.withHeat(c.getHeat() / 2) })
			if !t.hasHeat() {
				t.setQueue(kindHeat, nil, 0)
			}
			d.maybeRemoveEntry(t)
		}
	}
}

// EncodeHeat describes which chunks of a shard were read lately, for ApplyHeat on another node. It leaves out the
// least read to stay within maxBytes. The encoding is varints: the chunk size, then for each table its epoch, its
// number, (distance from the previous chunk << 4 | heat) for each chunk, and 0.
func (c *Cache) EncodeHeat(shard record.ShardID, maxBytes int) []byte {
	d := c.getDisk()
	d.mutex.Lock()
	catalog := d.getShard(shard)
	heated, isClaimed := slices.Clone(catalog.heated.items), catalog.role != RoleNone
	d.mutex.Unlock()
	for minHeat := uint8(1); isClaimed && minHeat <= maxHeat; minHeat *= 2 {
		encoded := codec.AppendUvarint(nil, uint64(d.chunkBytes))
		for index := 0; index < len(heated) && len(encoded) <= maxBytes; index++ {
			encoded = d.appendTableHeat(encoded, heated[index].table, minHeat)
		}
		if len(encoded) <= maxBytes {
			return encoded
		}
	}
	return nil
}

func (d *diskCache) appendTableHeat(dst []byte, t *cachedTable, minHeat uint8) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	extended, previous := codec.AppendUvarint(codec.AppendUvarint(dst, uint64(t.id.Epoch)), t.id.Number), -1
	for equal, c := range t.chunks.iterate(d.getAllChunks(t)) {
		for index := equal.start; index < equal.end && c.getHeat() >= minHeat; index++ {
			extended = codec.AppendUvarint(extended, uint64(index-previous)<<heatBits|uint64(c.getHeat()))
			previous = index
		}
	}
	if previous < 0 || !t.isClaimed {
		return dst
	}
	return append(extended, 0)
}

// ApplyHeat replaces the heat of a shard's chunks by the result of its owner's EncodeHeat. It is only a
// hint, so whatever is malformed or names an unknown table is ignored.
func (c *Cache) ApplyHeat(shard record.ShardID, encoded []byte) {
	decoder := codec.NewDecoder(encoded)
	chunkBytes := decoder.ReadUvarint()
	for !decoder.Failed() && chunkBytes <= maxChunkBytes {
		id := table.ID{Shard: shard, Epoch: record.ReadEpoch(&decoder), Number: decoder.ReadUvarint()}
		c.getDisk().applyTableHeat(id, chunkBytes, &decoder)
	}
}

func (d *diskCache) applyTableHeat(id table.ID, chunkBytes uint64, decoder *codec.Decoder) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var heats []uint8
	t := d.index.find(id)
	if claimed, isClaimed := d.findClaim(id); isClaimed && d.files != nil {
		t = d.findOrAddTable(claimed.info)
	}
	if t != nil {
		heats = make([]uint8, d.getAllChunks(t).end)
	}
	var position uint64
	for entry := decoder.ReadUvarint(); entry != 0 && !decoder.Failed(); entry = decoder.ReadUvarint() {
		position += entry >> heatBits
		// The sender's chunks may have another size.
		start, end := (position-1)*chunkBytes, position*chunkBytes
		end = min(end, uint64(len(heats))*uint64(d.chunkBytes))
		for offset := start; offset < end; offset += uint64(d.chunkBytes) {
			heat := &heats[offset/uint64(d.chunkBytes)]
			*heat = max(*heat, uint8(entry&maxHeat))
		}
	}
	if t == nil {
		return
	}
	d.changeTable(t, func() {
		for equal, heat := range iterateEqual(heats) {
			d.updateChunks(t, equal, func(c chunk) chunk { return c.withHeat(heat) })
		}
	})
}
