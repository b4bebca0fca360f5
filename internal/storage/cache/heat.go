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
	// maxDecayChunkCount bounds the work of one Update.
	maxDecayChunkCount = 1 << 16
	// heatBits is the width of a heat.
	heatBits = 4
)

// heatDecay lets recent reads outweigh old ones.
type heatDecay struct {
	missedBytes int64
	decayedAt   time.Duration
	// decaying has the tables that the running decay has yet to reach.
	decaying []*cachedTable
	// flagged has the chunks with readFlag.
	flagged []chunkReference
}

type chunkReference struct {
	table *cachedTable
	index int
}

func (d *diskCache) setHeat(t *cachedTable, index int, heat uint8) {
	if next := t.chunks[index]&^maxHeat | chunk(min(heat, maxHeat)); next != t.chunks[index] {
		d.setChunk(t, index, next)
	}
}

func (d *diskCache) raiseHeat(t *cachedTable, chunks chunkRange, minHeat uint8) {
	for index := chunks.start; index < chunks.end; index++ {
		d.setHeat(t, index, max(t.chunks[index].getHeat(), minHeat))
	}
}

func (d *diskCache) recordRead(t *cachedTable, chunks chunkRange) {
	for index := chunks.start; index < chunks.end; index++ {
		if t.chunks[index]&readFlag == 0 && t.getClass(index) != classIndex {
			d.setHeat(t, index, max(t.chunks[index].getHeat(), nearHeat)+1)
			t.chunks[index] |= readFlag
			d.flagged = append(d.flagged, chunkReference{t, index})
		}
	}
}

// markRead is recordRead without the mutex. It takes effect at the next Update.
func (t *cachedTable) markRead(chunks chunkRange) {
	for index := chunks.start; index < chunks.end; index++ {
		t.readChunks.set(index, true)
	}
	if !t.hasReadChunks.Load() {
		t.hasReadChunks.Store(true)
	}
}

func (d *diskCache) recordUnlockedReads() {
	for _, t := range d.order {
		if t.hasReadChunks.Load() && t.hasReadChunks.Swap(false) {
			for index := range t.readChunks.takeAll() {
				d.recordRead(t, chunkRange{index, index + 1})
			}
		}
	}
}

func (d *diskCache) clearReadFlags() {
	for _, flagged := range d.flagged {
		flagged.table.chunks[flagged.index] &^= readFlag
	}
	d.flagged = slices.Delete(d.flagged, 0, len(d.flagged))
}

func (d *diskCache) decayHeat() {
	// Chunks with the highest heat cannot be told apart, so they must not fill the disk.
	isSaturated := d.isScarce && d.usedBytes[priorityOwnedHot] > (d.limitBytes-d.sumUsedBytes(priorityOwnedHeads))/2
	isDue := isSaturated || d.missedBytes > decayTurnoverCount*d.limitBytes || d.now-d.decayedAt > maxDecayInterval
	if isDue && len(d.decaying) == 0 {
		d.heatDecay = heatDecay{decayedAt: d.now, decaying: slices.Clone(d.order)}
	}
	for count := 0; count < maxDecayChunkCount && len(d.decaying) > 0; d.decaying = d.decaying[1:] {
		t := d.decaying[0]
		for index, c := range t.chunks {
			d.setHeat(t, index, c.getHeat()/2)
		}
		count += len(t.chunks)
	}
}

// EncodeHeat describes which chunks of a shard were read lately, for ApplyHeat on another node. It leaves out the
// least read to stay within maxBytes. The encoding is varints: the chunk size, then for each table its epoch, its
// number, (distance from the previous chunk << 4 | heat) for each chunk, and 0.
func (c *Cache) EncodeHeat(shard record.ShardID, maxBytes int) []byte {
	d := c.disk
	d.mutex.Lock()
	claimed := d.shards[shard]
	d.mutex.Unlock()
	for minHeat := uint8(1); claimed != nil && minHeat <= maxHeat; minHeat *= 2 {
		encoded := codec.AppendUvarint(nil, uint64(d.chunkBytes))
		for info := range iterateTables(claimed.Manifest) {
			if len(encoded) <= maxBytes {
				encoded = d.appendTableHeat(encoded, info, minHeat)
			}
		}
		if len(encoded) <= maxBytes {
			return encoded
		}
	}
	return nil
}

func (d *diskCache) appendTableHeat(dst []byte, info *table.Info, minHeat uint8) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t, previous := d.findTable(info), -1
	extended := codec.AppendUvarint(codec.AppendUvarint(dst, uint64(info.ID.Epoch)), info.ID.Number)
	for index := 0; t != nil && index < len(t.chunks); index++ {
		if heat := t.chunks[index].getHeat(); heat >= minHeat {
			extended, previous = codec.AppendUvarint(extended, uint64(index-previous)<<heatBits|uint64(heat)), index
		}
	}
	if previous < 0 {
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
		id := table.ID{Shard: shard, Epoch: record.Epoch(decoder.ReadUvarint()), Number: decoder.ReadUvarint()}
		c.disk.applyTableHeat(id, chunkBytes, &decoder)
	}
}

func (d *diskCache) applyTableHeat(id table.ID, chunkBytes uint64, decoder *codec.Decoder) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var heats []uint8
	t := d.tables.get(id)
	if t != nil {
		heats = make([]uint8, len(t.chunks))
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
	for index, heat := range heats {
		d.setHeat(t, index, heat)
	}
}
