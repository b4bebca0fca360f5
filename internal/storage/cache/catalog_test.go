package cache

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// nullFileSystem takes no time, and stores nothing.
type nullFileSystem struct{}

func (nullFileSystem) List() ([]FileInfo, error)            { return nil, nil }
func (nullFileSystem) GetFreeBytes() (int64, error)         { return 1 << 50, nil }
func (nullFileSystem) ReadAt(string, []byte, int64) error   { return nil }
func (nullFileSystem) TryReadAt(string, []byte, int64) bool { return true }
func (nullFileSystem) WriteAt(string, []byte, int64) error  { return nil }
func (nullFileSystem) PunchHole(string, int64, int64) error { return nil }
func (nullFileSystem) Remove(string) error                  { return nil }

func newNullCache(t testing.TB, config Config) *Cache {
	config.FileSystem = nullFileSystem{}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestChunkMapEqualsArray(t *testing.T) {
	const chunkCount = 40
	random := rand.New(rand.NewPCG(1, 0))
	actual, expected := chunkMap{0}, make([]chunk, chunkCount)
	for range 5000 {
		start, next := random.IntN(chunkCount), []chunk{chunkAbsent, chunkStored, chunkStored | 1}[random.IntN(3)]
		changed := chunkRange{start, start + 1 + random.IntN(min(chunkCount-start, 8))}
		for equal := range actual.iterate(changed) {
			actual = actual.set(equal, next, chunkCount)
		}
		copy(expected[changed.start:], slices.Repeat([]chunk{next}, changed.end-changed.start))
		var encoded chunkMap
		for index, c := range expected {
			encoded = encoded.appendExtent(index, c)
		}
		if !slices.Equal(actual, encoded) {
			t.Fatalf("after a change of %v the extents are %x, expected %x", changed, actual, encoded)
		}
	}
}

// checkTotals subtracts every table from the totals, and then adds it again.
func checkTotals(d *diskCache) error {
	countAll := func(sign int64) {
		for _, t := range d.entries {
			if t != nil {
				d.countEntry(t, sign)
			}
		}
		for _, shard := range d.shards {
			d.memoryBytes += sign * shard.claimBytes
			for _, claimed := range shard.tables {
				if d.findTable(claimed.info) == nil {
					d.countBareTable(shard, claimed, sign)
				}
			}
		}
	}
	countAll(-1)
	defer countAll(1)
	if d.catalogTotals != (catalogTotals{}) {
		return fmt.Errorf("the node's totals are off by %+v", d.catalogTotals)
	}
	for _, shard := range d.shards {
		if shard.priorityTotals != (priorityTotals{}) || len(shard.backlogs) > 0 {
			return fmt.Errorf("the totals of shard %d are off: %+v", shard.id, shard)
		}
	}
	return nil
}

// checkEntry compares what is derived from the chunks and the claim of t with those.
func checkEntry(d *diskCache, t *cachedTable) error {
	var counted cachedTable
	counted.tableIdentity = t.tableIdentity
	for equal, c := range t.chunks.iterate(d.getAllChunks(t)) {
		d.countChunks(&counted, equal, c, 1)
		if t.isStored(equal) != (c.getState() == chunkStored) {
			return fmt.Errorf("reads are wrong about the chunks %v", equal)
		}
	}
	if counted.usedBytes != t.usedBytes || counted.missingBytes != t.missingBytes {
		return fmt.Errorf("the chunks have %v used and %v missing bytes", counted.usedBytes, counted.missingBytes)
	}
	claimed, isClaimed := d.findClaimedTable(t.info)
	if isClaimed != t.isClaimed || isClaimed && claimed.rank != t.rank {
		return fmt.Errorf("the claim is %+v", claimed)
	}
	if t.hasHeat() && t.queues.queues[kindHeat] != &t.shard.heated {
		return errors.New("its heat is not queued")
	}
	previous := t.queues.queues
	if d.changeTable(t, func() {}); t.queues.queues != previous {
		return fmt.Errorf("it belongs in the queues %v", t.queues.queues)
	}
	return nil
}

func TestTotalsAndQueuesFollowRandomChanges(t *testing.T) {
	const chunkBytes, shardCount, tableCount = 4 << 10, 3, 8
	data := make([]byte, 32*chunkBytes)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newNullCache(t, Config{
			DiskLimitBytes: (20 + random.Int64N(200)) * chunkBytes, MemoryLimitBytes: random.Int64N(2) << 18,
		})
		drawTable := func(shard record.ShardID, number int) *table.Info {
			// A few tables have the ID of another.
			return &table.Info{
				ID: table.ID{Shard: shard, Number: uint64(number)}, MetadataChecksum: uint32(random.IntN(40) / 39),
				DataBytes: int64(8+2*number)*chunkBytes + 100, KeyBytes: int64(number) * chunkBytes, MetadataBytes: 500,
				HasSections: number%3 > 0, HotBytes: int64(number%3*number) * chunkBytes,
			}
		}
		var downloads []*Download
		for step := range 600 {
			shard, now := record.ShardID(random.IntN(shardCount)), time.Duration(step)*time.Second/4
			info := drawTable(shard, random.IntN(tableCount))
			part := table.Location{Offset: random.Int64N(info.DataBytes), StoredBytes: 1 + random.IntN(500)}
			switch random.IntN(10) {
			case 0:
				claim := Claim{Shard: shard, Role: Role(random.IntN(4))}
				if claim.Role != RoleNone {
					claim.Manifest = new(manifest.Manifest)
					for _, number := range random.Perm(tableCount)[:random.IntN(tableCount)] {
						claim.Manifest.Runs = append(claim.Manifest.Runs, manifest.Run{drawTable(shard, number)})
					}
				}
				c.Update(now, []Claim{claim}, 10*time.Second)
			case 1:
				c.AddTable(t.Context(), NewTable{Info: info, Object: data})
			case 2, 3:
				if download := c.ReserveDownload(8*chunkBytes, LaneBackground); download != nil {
					downloads = append(downloads, download)
				}
			case 4, 5:
				if len(downloads) > 0 {
					downloads[0].Finish(data[:min(random.IntN(5), 1)*len(data)])
					downloads = downloads[1:]
				}
			case 6:
				c.InspectLayouts(t.Context(), chunkBytes)
				c.ApplyHeat((shard+1)%shardCount, c.EncodeHeat(shard, 100))
				c.Reject(info, part)
			default:
				if aligned := c.AlignFetch(info, part); c.ReadDisk(t.Context(), info, part) == nil {
					c.RecordMiss(info, part, aligned, data)
				}
			}
			err := checkTotals(c.getDisk())
			for _, entry := range c.getDisk().entries {
				if err == nil && entry != nil {
					err = checkEntry(c.getDisk(), entry)
				}
			}
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		for _, download := range downloads {
			download.Finish(data)
		}
		if slices.ContainsFunc(c.getDisk().shards, func(s *shardCatalog) bool { return s.downloadingBytes != 0 }) {
			t.Fatalf("seed %d: a shard has downloadingBytes after all downloads have ended", seed)
		}
	}
}

// createLargeClaims returns claims of tableCount tables of 64 MiB in all, whose shards are owned and followed in turn.
func createLargeClaims(tableCount int) (claims []Claim) {
	const shardCount, runCount = 136, 4
	for shard := range record.ShardID(shardCount) {
		m := &manifest.Manifest{Shard: shard, Runs: make([]manifest.Run, runCount)}
		for index := range tableCount / shardCount {
			run := &m.Runs[index%runCount]
			*run = append(*run, &table.Info{
				ID:        table.ID{Shard: shard, Number: uint64(index)},
				DataBytes: 64<<20 - 300<<10, MetadataBytes: 300 << 10, KeyBytes: 1 << 20,
				HasSections: true, HotBytes: 1 << 20,
			})
		}
		claims = append(claims, Claim{Shard: shard, Role: []Role{RoleOwner, RoleSuccessor}[shard%2], Manifest: m})
	}
	return claims
}

func countEntries(c *Cache) int { return len(c.getDisk().entries) - len(c.getDisk().freeNumbers) }

func TestOnlyTablesWithChunksHaveEntries(t *testing.T) {
	const tableCount, indexBytes, storedCount = 13600, 300 << 10, 50
	c := newNullCache(t, Config{DiskLimitBytes: storedCount * indexBytes, MemoryLimitBytes: 1 << 30})
	claims, data := createLargeClaims(tableCount), make([]byte, 8<<20)
	for index := range claims {
		claims[index].Role = RoleSuccessor
	}
	c.Update(0, claims, time.Minute)
	if backlogs, _ := c.MeasureBacklogs(); countEntries(c) > 0 || len(backlogs) != len(claims) {
		t.Fatalf("%d tables have entries, and the shards %v have backlogs; expected none and all",
			countEntries(c), slices.Sorted(maps.Keys(backlogs)))
	}
	for download := c.ReserveDownload(8<<20, LaneBackground); download != nil; {
		download.Finish(data)
		download = c.ReserveDownload(8<<20, LaneBackground)
	}
	if count := countEntries(c); count < storedCount*9/10 || count > storedCount {
		t.Errorf("%d tables have entries, expected about %d", count, storedCount)
	}

	added := &table.Info{ID: table.ID{Shard: 999}, DataBytes: storedCount * indexBytes, MetadataBytes: 1}
	added.DataBytes, added.MetadataBytes = 0, added.DataBytes
	c.AddTable(t.Context(), NewTable{Info: added, Object: make([]byte, added.SizeBytes())})
	if count := countEntries(c); count != 1 {
		t.Errorf("%d tables have entries after one has evicted all others, expected 1", count)
	}
}

func TestCatalogIsChargedToMemoryLimit(t *testing.T) {
	const limitBytes = 8 << 20
	c := newNullCache(t, Config{MemoryLimitBytes: limitBytes})
	c.Update(0, createLargeClaims(6800), time.Minute)
	stats := c.GetStats()
	if stats.CatalogBytes < 6800*300 || c.GetExcessBytes() > 0 ||
		c.GetDataCapacity() != limitBytes-stats.CatalogBytes {
		t.Errorf("blocks may take %d of %d bytes, with %+v", c.GetDataCapacity(), limitBytes, stats)
	}
	c.Update(0, createLargeClaims(27200), time.Minute)
	stats = c.GetStats()
	if c.GetDataCapacity() != limitBytes/4 || stats.CatalogBytes-c.GetExcessBytes() != limitBytes/4*3 {
		t.Errorf("blocks may take %d of %d bytes, with %+v", c.GetDataCapacity(), limitBytes, stats)
	}
}

func TestReadsOfStoredChunksTakeNoLock(t *testing.T) {
	c, claims := newNullCache(t, Config{MemoryLimitBytes: 1 << 20}), createLargeClaims(136)
	c.Update(0, claims[:1], time.Minute)
	info, download := claims[0].Manifest.Runs[0][0], c.ReserveDownload(8<<20, LaneUrgent)
	download.Finish(make([]byte, download.Range.StoredBytes))
	c.getDisk().mutex.Lock()
	c.memory.mutex.Lock()
	result := make(chan bool, 1)
	go func() {
		part := info.GetMetadataLocation()
		c.TryPut(Key{Table: info.ID}, ClassData, 1, 1)
		result <- c.Get(Key{Table: info.ID}) == nil && c.HasOnDisk(info, part) &&
			c.ReadDisk(t.Context(), info, part) != nil && c.TryReadDisk(info, part, make([]byte, part.StoredBytes))
	}()
	select {
	case isRead := <-result:
		if !isRead {
			t.Error("a read of stored chunks has failed")
		}
	case <-time.After(10 * time.Second):
		t.Error("a read of stored chunks waits for a mutex")
	}
}
