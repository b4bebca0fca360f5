package cache

import (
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
	heatBits = 3
)

// heatDecay lets recent reads outweigh old ones.
type heatDecay struct {
	missedBytes int64
	decayedAt   time.Duration
	// decaying has the tables that the running decay has yet to reach.
	decaying []*cachedTable
}

func (d *diskCache) setHeat(t *cachedTable, index int, heat uint8) {
	if min(heat, maxHeat) != t.chunks[index].getHeat() {
		d.setChunk(t, index, t.chunks[index].getState(), heat)
	}
}

func (d *diskCache) addHeat(t *cachedTable, chunks chunkRange) {
	for index := chunks.start; index < chunks.end; index++ {
		d.setHeat(t, index, t.chunks[index].getHeat()+1)
	}
}

// recordRead adds heat to chunks of values. One query reads a chunk block by block, which counts once.
func (d *diskCache) recordRead(t *cachedTable, chunks chunkRange) {
	chunks.end = min(chunks.end, t.indexStart)
	counted := chunks
	if t.lastReadAt == d.now && t.lastRead.start <= chunks.start {
		counted.start = max(chunks.start, t.lastRead.end)
	}
	if counted.start < counted.end {
		t.lastRead, t.lastReadAt = chunks, d.now
		d.addHeat(t, counted)
	}
}

func (d *diskCache) decayHeat() {
	isDue := d.missedBytes > decayTurnoverCount*d.limitBytes || d.now-d.decayedAt > maxDecayInterval
	if isDue && len(d.decaying) == 0 {
		d.heatDecay = heatDecay{decayedAt: d.now, decaying: append([]*cachedTable(nil), d.order...)}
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
// number, (distance from the previous chunk << 3 | heat) for each chunk, and 0.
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
	for index := 0; t != nil && index < t.indexStart; index++ {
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
	if decoder.ReadUvarint() != uint64(c.disk.chunkBytes) {
		return
	}
	for !decoder.Failed() {
		id := table.ID{Shard: shard, Epoch: record.Epoch(decoder.ReadUvarint()), Number: decoder.ReadUvarint()}
		c.disk.applyTableHeat(id, &decoder)
	}
}

func (d *diskCache) applyTableHeat(id table.ID, decoder *codec.Decoder) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var heats []uint8
	t := d.tables[id]
	if t != nil {
		heats = make([]uint8, t.indexStart)
	}
	var position uint64
	for entry := decoder.ReadUvarint(); entry != 0 && !decoder.Failed(); entry = decoder.ReadUvarint() {
		position += entry >> heatBits
		if position-1 < uint64(len(heats)) {
			heats[position-1] = uint8(entry & maxHeat)
		}
	}
	for index, heat := range heats {
		d.setHeat(t, index, heat)
	}
}
