package cache_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	chunkBytes               = 32 << 10
	dataBytes, metadataBytes = 8 * chunkBytes, chunkBytes
	tableBytes               = dataBytes + metadataBytes
	retention                = time.Minute
)

func newCache(t *testing.T, config cache.Config) *cache.Cache {
	config.ChunkBytes = chunkBytes
	c, err := cache.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func newInfo(number uint64) *table.Info {
	return &table.Info{ID: table.ID{Number: number}, DataBytes: dataBytes, MetadataBytes: metadataBytes}
}

func getKey(number int) cache.Key { return cache.Key{Table: table.ID{Number: uint64(number)}} }

// newClaim returns a claim of shard 0 with one run for each table, the newest first.
func newClaim(role cache.Role, tables ...*table.Info) cache.Claim {
	m := new(manifest.Manifest)
	for _, info := range tables {
		m.Shard, m.Runs = info.ID.Shard, append(m.Runs, manifest.Run{info})
	}
	return cache.Claim{Shard: m.Shard, Role: role, Manifest: m}
}

// getContent returns the bytes that part has in every test's bucket. None is 0.
func getContent(id table.ID, part table.Location) []byte {
	content := make([]byte, part.StoredBytes)
	for index := range content {
		content[index] = byte((part.Offset+int64(index)+int64(id.Number))%251) + 1
	}
	return content
}

// fill applies claims, completes the downloads, and returns their number.
func fill(c *cache.Cache, now time.Duration, claims ...cache.Claim) (downloadCount int) {
	c.Update(now, claims, retention)
	reserve := func() *cache.Download { return c.ReserveDownload(1<<20, cache.LaneBackground) }
	for download := reserve(); download != nil; download = reserve() {
		download.Finish(getContent(download.Table, download.Range))
		downloadCount++
	}
	c.Update(now, nil, retention)
	return downloadCount
}

func getChunk(index int) table.Location {
	return table.Location{Offset: int64(index) * chunkBytes, StoredBytes: chunkBytes}
}

// read does what a reader does, and reports whether the disk had part.
func read(t *testing.T, c *cache.Cache, info *table.Info, part table.Location) bool {
	t.Helper()
	stored := c.ReadDisk(t.Context(), info, part)
	if stored == nil {
		aligned := c.AlignFetch(info, part)
		c.WriteDisk(info, aligned, getContent(info.ID, aligned))
		c.RecordMiss(info, part, aligned, getContent(info.ID, aligned))
	} else if !bytes.Equal(stored, getContent(info.ID, part)) {
		t.Fatalf("the disk has other bytes for %+v of table %v", part, info.ID)
	}
	return stored != nil
}

func expectStored(t *testing.T, c *cache.Cache, info *table.Info, hasData, hasMetadata bool) {
	t.Helper()
	dataLocation := table.Location{StoredBytes: int(info.DataBytes)}
	actual := [...]bool{c.HasOnDisk(info, dataLocation), c.HasOnDisk(info, info.GetMetadataLocation())}
	if expected := [...]bool{hasData, hasMetadata}; actual != expected {
		t.Errorf("the disk has the data and metadata of table %v: %v, expected %v", info.ID, actual, expected)
	}
}

func TestMemoryKeepsMetadataAndReferencedBlocks(t *testing.T) {
	c := newCache(t, cache.Config{MemoryLimitBytes: 100_000})
	c.Put(getKey(0), cache.ClassMetadata, "metadata", 5000)
	for number := 1; number < 100; number++ {
		c.Put(getKey(number), cache.ClassData, number, 5000)
		c.Get(getKey(1))
	}
	if c.Get(getKey(0)) != "metadata" || c.Get(getKey(1)) != 1 || c.Get(getKey(2)) != nil || c.Get(getKey(99)) != 99 {
		t.Error("expected the metadata, the referenced block and the newest block to stay, and an old block to go")
	}
	fill(c, 0, newClaim(cache.RoleOwner, newInfo(1)))
	if c.Get(getKey(1)) == nil || c.Get(getKey(99)) != nil {
		t.Error("expected only the claimed table to stay")
	}
}

func newSmallCache(t *testing.T, limitBytes int64) *cache.Cache {
	return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem), DiskLimitBytes: limitBytes})
}

func TestFillFollowsPriorities(t *testing.T) {
	c := newSmallCache(t, tableBytes+3*chunkBytes)
	followed, newer, old := newInfo(1), newInfo(2), newInfo(3)
	followed.ID.Shard, old.DataBytes = 1, 8*dataBytes
	fill(c, 0, newClaim(cache.RoleSuccessor, followed))
	expectStored(t, c, followed, true, true)
	fill(c, 0, newClaim(cache.RoleOwner, newer, old))
	expectStored(t, c, followed, false, true)
	expectStored(t, c, newer, true, true)
	expectStored(t, c, old, false, true)
	if downloadCount, stats := fill(c, time.Hour), c.GetStats(); downloadCount != 0 || stats.IsFilling {
		t.Errorf("a full cache started %d downloads, with %+v", downloadCount, stats)
	}
	fill(c, time.Hour, newClaim(cache.RoleOwner, old))
	expectStored(t, c, newer, false, false)
}

func TestRepeatedReadsOutrankSingleOnes(t *testing.T) {
	c, info := newSmallCache(t, 5*chunkBytes), newInfo(1)
	info.DataBytes = 64 * chunkBytes
	fill(c, 0, newClaim(cache.RoleOwner, info))
	for index := range 60 {
		fill(c, time.Duration(index)*time.Second)
		if index%2 == 0 && !read(t, c, info, getChunk(63)) && index > 2 {
			t.Fatalf("the popular chunk was evicted before round %d", index)
		}
		read(t, c, info, getChunk(index))
	}
	expectStored(t, c, info, false, true)
}

func TestSuccessorFetchesWhatOwnerHasRead(t *testing.T) {
	owner, successor, info := newSmallCache(t, 4*chunkBytes), newSmallCache(t, 4*chunkBytes), newInfo(1)
	fill(owner, 0, newClaim(cache.RoleOwner, info))
	fill(successor, 0, newClaim(cache.RoleSuccessor, info))
	if read(t, owner, info, getChunk(6)) || successor.HasOnDisk(info, getChunk(6)) {
		t.Fatal("the fill has stored the chunk")
	}
	successor.ApplyHeat(0, owner.EncodeHeat(0, 100))
	if fill(successor, time.Second) != 1 || !successor.HasOnDisk(info, getChunk(6)) {
		t.Error("expected one download, of the chunk that the owner has read")
	}
}

func FuzzApplyHeat(f *testing.F) {
	f.Add([]byte{0x80, 0x80, 2, 0, 1, 7<<4 | 3, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newSmallCache(t, 4*chunkBytes)
		fill(c, 0, newClaim(cache.RoleSuccessor, newInfo(1)))
		c.ApplyHeat(0, encoded)
		fill(c, time.Second)
		expectStored(t, c, newInfo(1), false, true)
	})
}

func measureAllocatedBytes(directory string) (sizeBytes int64) {
	const statBlockBytes = 512
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			sizeBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
	}
	return sizeBytes
}

// TestRandomUseReturnsRightBytesWithinLimit mixes claims, reads, unfinished downloads and restarts on real files.
func TestRandomUseReturnsRightBytesWithinLimit(t *testing.T) {
	// A file system may allocate a page for the map of a file's extents.
	const limitBytes, tableCount, extentMapBytes = 3 * tableBytes, 9, 4 << 10
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		config := cache.Config{Directory: t.TempDir(), DiskLimitBytes: limitBytes}
		if seed >= 5 {
			config.DiskLimitBytes, config.MemoryLimitBytes = 2*tableBytes, 2*tableBytes
		}
		drawTable := func(shard int) *table.Info {
			info := newInfo(uint64(random.IntN(3)))
			info.ID.Shard, info.DataBytes = record.ShardID(shard), dataBytes+1000*int64(info.ID.Number)
			return info
		}
		c, hitCount := newCache(t, config), 0
		var running *cache.Download
		for step := range 1000 {
			shard := random.IntN(3)
			switch info := drawTable(shard); random.IntN(12) {
			case 0:
				claim := newClaim(cache.Role(1+random.IntN(3)), info, drawTable(shard))
				c.Update(time.Duration(step)*time.Second, []cache.Claim{claim}, time.Hour)
			case 1:
				object := getContent(info.ID, table.Location{StoredBytes: 2 * tableBytes})
				c.AddTable(t.Context(), cache.NewTable{Info: info, Object: object})
			case 2, 3:
				if running != nil {
					running.Finish(getContent(running.Table, running.Range))
				}
				running = c.ReserveDownload(3*chunkBytes, cache.LaneBackground)
			default:
				part := table.Location{Offset: random.Int64N(dataBytes), StoredBytes: 1 + random.IntN(chunkBytes)}
				if read(t, c, info, part) {
					hitCount++
				}
			}
			if step%200 == 199 {
				c, running = newCache(t, config), nil
			}
			sizeBytes := measureAllocatedBytes(config.Directory)
			if sizeBytes > config.DiskLimitBytes+tableCount*extentMapBytes {
				t.Fatalf("seed %d, step %d: the files take %d bytes, the limit is %d",
					seed, step, sizeBytes, config.DiskLimitBytes)
			}
		}
		if hitCount < 50 {
			t.Errorf("seed %d: only %d reads were hits", seed, hitCount)
		}
	}
}

// sharedDisk is one of several directories on a disk.
type sharedDisk struct {
	cachetest.FileSystem
	getFreeBytes func() int64
}

func (d *sharedDisk) GetFreeBytes() (int64, error) { return d.getFreeBytes(), nil }

func TestDefaultLimitLeavesSpaceOnSharedDisk(t *testing.T) {
	const diskBytes = 512 * chunkBytes
	for cacheCount, expectedFreeBytes := range map[int]int64{1: diskBytes / 2, 2: diskBytes / 3, 8: diskBytes / 4} {
		var caches []*cache.Cache
		getFreeBytes := func() int64 {
			freeBytes := int64(diskBytes)
			for _, c := range caches {
				freeBytes -= c.GetStats().DiskBytes
			}
			return freeBytes
		}
		for range cacheCount {
			caches = append(caches, newCache(t, cache.Config{FileSystem: &sharedDisk{getFreeBytes: getFreeBytes}}))
		}
		info := newInfo(1)
		info.DataBytes = diskBytes
		for round := range 5 * cacheCount {
			fill(caches[round%cacheCount], 0, newClaim(cache.RoleOwner, info))
		}
		if freeBytes := getFreeBytes(); freeBytes < expectedFreeBytes*9/10 || freeBytes > expectedFreeBytes*11/10 {
			t.Errorf("%d caches leave %d bytes, expected about %d", cacheCount, freeBytes, expectedFreeBytes)
		}
	}
}

func TestRestartKeepsOnlyFilesOfSameClusterAndTable(t *testing.T) {
	config, info := cache.Config{Directory: t.TempDir(), DiskLimitBytes: 1 << 20, ClusterID: "a"}, newInfo(1)
	for _, name := range []string{"qshard-123.cache", "notes.txt"} {
		if err := os.WriteFile(filepath.Join(config.Directory, name), []byte("content"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	fill(newCache(t, config), 0, newClaim(cache.RoleOwner, info))
	restarted, duplicate := newCache(t, config), *info
	duplicate.MetadataChecksum++
	expectStored(t, restarted, info, true, true)
	expectStored(t, restarted, &duplicate, false, false)
	config.ClusterID = "b"
	expectStored(t, newCache(t, config), info, false, false)
	if entries, _ := os.ReadDir(config.Directory); len(entries) != 1 || entries[0].Name() != "notes.txt" {
		t.Errorf("the directory has %v, expected only notes.txt", entries)
	}
}

func TestUnclaimedFilesExpire(t *testing.T) {
	files := new(cachetest.FileSystem)
	fill(newCache(t, cache.Config{FileSystem: files}), 0, newClaim(cache.RoleOwner, newInfo(1)))
	c := newCache(t, cache.Config{FileSystem: files})
	c.AddTable(t.Context(), cache.NewTable{Info: newInfo(2), Object: make([]byte, tableBytes)})
	c.Update(retention-1, nil, retention)
	if len(files.Files) != 2 {
		t.Errorf("%d files remain within the retention, expected 2", len(files.Files))
	}
	c.Update(retention, nil, retention)
	if len(files.Files) != 0 {
		t.Errorf("%d files remain after the retention", len(files.Files))
	}
}

func TestFullDiskDelaysDownloads(t *testing.T) {
	files := &cachetest.FileSystem{IsFull: true}
	c := newCache(t, cache.Config{FileSystem: files})
	fill(c, 0, newClaim(cache.RoleOwner, newInfo(1)))
	downloadCount := fill(c, time.Second)
	if backlogs, _ := c.MeasureBacklogs(); downloadCount != 0 || len(backlogs) > 0 || c.GetDiskError() == nil {
		t.Error("expected an error, no download, and no wait for one, right after a failed write")
	}
	files.IsFull = false
	fill(c, time.Hour)
	if c.GetDiskError() != nil {
		t.Errorf("the error after a successful write is %v", c.GetDiskError())
	}
	expectStored(t, c, newInfo(1), true, true)
}

func TestUnusableDirectoryLeavesMemoryCache(t *testing.T) {
	c := newCache(t, cache.Config{Directory: filepath.Join(os.DevNull, "cache")})
	if c.HasDisk() || c.GetDiskError() == nil {
		t.Error("expected an error and no disk cache")
	}
	if _, err := cache.New(cache.Config{DiskLimitBytes: -1}); err == nil {
		t.Error("a negative limit was accepted")
	}
}
