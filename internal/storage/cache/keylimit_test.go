package cache_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func TestKeysThatExceedDiskLeaveRoomForReadValues(t *testing.T) {
	c, tables := newSmallCache(t, 10*chunkBytes), []*table.Info{newInfo(1), newInfo(2), newInfo(3)}
	for _, info := range tables {
		info.KeyBytes = 4 * chunkBytes
	}
	fill(c, 0, newClaim(cache.RoleOwner, tables...))
	last := tables[2]
	for _, part := range []table.Location{getChunk(0), getChunk(5)} {
		if read(t, c, last, part) || !read(t, c, last, part) {
			t.Errorf("expected a miss and then a hit for %+v", part)
		}
	}
	expectStored(t, c, last, false, true)

	fill(c, time.Second, newClaim(cache.RoleOwner, last))
	if !c.HasOnDisk(last, last.GetKeyLocation()) || !c.InspectLayouts(t.Context(), tableBytes) {
		t.Error("expected the keys to be stored and inspected once they fit")
	}
}
