package cache_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

const callTimeout, stallDuration = time.Second, time.Hour

// stallingDisk blocks reads and writes until resumesAt.
type stallingDisk struct {
	cachetest.FileSystem
	resumesAt time.Time
}

func (d *stallingDisk) ReadAt(name string, data []byte, offset int64) error {
	time.Sleep(time.Until(d.resumesAt))
	return d.FileSystem.ReadAt(name, data, offset)
}

func (d *stallingDisk) WriteAt(name string, data []byte, offset int64) error {
	time.Sleep(time.Until(d.resumesAt))
	return d.FileSystem.WriteAt(name, data, offset)
}

// stallingDirectory also blocks the listing.
type stallingDirectory struct{ *stallingDisk }

func (d stallingDirectory) List() ([]cache.FileInfo, error) {
	time.Sleep(time.Until(d.resumesAt))
	return d.FileSystem.List()
}

func TestFilesOfDiskThatStalledAtStartAreUnerasedUntilRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := stallingDirectory{new(stallingDisk)}
		config := cache.Config{DiskLimitBytes: 4 * tableBytes, FileSystem: disk, CallTimeout: callTimeout}
		fill(newCache(t, config), 0, newClaim(cache.RoleOwner, newInfo(1)))
		disk.resumesAt = time.Now().Add(stallDuration)
		c := newCache(t, config)
		c.Update(time.Minute, nil, 0)
		if len(disk.Files) == 0 || c.Purge(1, 1, nil) || c.ListErasedIndexes() != nil {
			t.Errorf("during the stall, %d files count as erased", len(disk.Files))
		}
		time.Sleep(stallDuration)
		c.Update(stallDuration, nil, 0)
		if len(disk.Files) > 0 || !c.Purge(1, 1, nil) || c.ListErasedIndexes() == nil {
			t.Errorf("after the stall, the disk has %d files, or counts as unerased", len(disk.Files))
		}
	})
}

func TestDiskThatStalledAtStartIsOpenedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, info := stallingDirectory{&stallingDisk{resumesAt: time.Now().Add(stallDuration)}}, newInfo(1)
		c := newCache(t, cache.Config{DiskLimitBytes: 4 * tableBytes, FileSystem: disk, CallTimeout: callTimeout})
		c.Update(0, []cache.Claim{newClaim(cache.RoleOwner, info)}, 0)
		if c.HasDisk() || c.GetDiskError() == nil {
			t.Error("the disk is in use during its stall, or has no error")
		}
		time.Sleep(stallDuration)
		fill(c, stallDuration)
		if err := c.GetDiskError(); err != nil || !c.HasOnDisk(info, info.GetMetadataLocation()) {
			t.Errorf("after the stall, the disk lacks the claimed table, or has the error %v", err)
		}
	})
}

func TestDirectoryThatCannotBeCreatedAtStartIsOpenedLater(t *testing.T) {
	obstacle := filepath.Join(t.TempDir(), "parent")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c := newCache(t, cache.Config{Directory: filepath.Join(obstacle, "cache")})
	if c.Update(0, nil, 0); c.HasDisk() {
		t.Fatal("the cache has opened a directory under a file")
	}
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	if c.Update(time.Minute, nil, 0); !c.HasDisk() || c.GetDiskError() != nil {
		t.Errorf("the disk cache is still off, or has the error %v", c.GetDiskError())
	}
}

func TestDirectoryThatCannotExistDelaysNoErasure(t *testing.T) {
	c := newCache(t, cache.Config{Directory: filepath.Join(os.DevNull, "cache")})
	if c.HasDisk() || !c.Purge(0, 1, nil) || c.ListErasedIndexes() == nil {
		t.Errorf("with the error %v, the cache counts as unerased", c.GetDiskError())
	}
}

// runDuringStall expects use to wait for one timeout at most, and returns after the stall.
func runDuringStall(t *testing.T, c *cache.Cache, disk *stallingDisk, use func()) {
	start := time.Now()
	disk.resumesAt = start.Add(stallDuration)
	use()
	if elapsed := time.Since(start); elapsed > callTimeout || c.GetDiskError() == nil {
		t.Errorf("the calls took %v, and the disk's error is %v", elapsed, c.GetDiskError())
	}
	time.Sleep(stallDuration)
	if err := c.GetDiskError(); err != nil {
		t.Errorf("the disk's error after the stall is %v", err)
	}
}

func TestStalledReadMissesAndKeepsItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, info := new(stallingDisk), newInfo(1)
		c := newCache(t, cache.Config{DiskLimitBytes: 4 * tableBytes, FileSystem: disk, CallTimeout: callTimeout})
		fill(c, 0, newClaim(cache.RoleOwner, info))
		runDuringStall(t, c, disk, func() {
			for index := range 3 {
				if c.ReadDisk(t.Context(), info, getChunk(index)) != nil || c.HasOnDisk(info, getChunk(index)) {
					t.Errorf("the stalled disk has chunk %d", index)
				}
			}
			fill(c, time.Second)
		})
		if !bytes.Equal(c.ReadDisk(t.Context(), info, getChunk(0)), getContent(info.ID, getChunk(0))) {
			t.Error("the disk lacks the table after the stall")
		}
	})
}

func TestStalledWriteReturnsAndDelaysPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := new(stallingDisk)
		c := newCache(t, cache.Config{DiskLimitBytes: 4 * tableBytes, FileSystem: disk, CallTimeout: callTimeout})
		runDuringStall(t, c, disk, func() {
			if count := fill(c, 0, newClaim(cache.RoleOwner, newInfo(1), newInfo(2))); count != 1 {
				t.Errorf("the fill made %d downloads, expected none after the first", count)
			}
			fill(c, time.Second, cache.Claim{})
			if c.Purge(0, 1, nil) {
				t.Error("Purge succeeded before the stalled write")
			}
		})
		isPurged := c.Purge(0, 1, nil)
		if files, _ := disk.List(); !isPurged || len(files) > 0 {
			t.Errorf("Purge returned %t after the stall, and left %v", isPurged, files)
		}
		if fill(c, 2*time.Second, newClaim(cache.RoleOwner, newInfo(3))) == 0 {
			t.Error("the fill has not resumed")
		}
	})
}
