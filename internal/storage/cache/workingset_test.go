package cache_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const coldChunkCount, hotChunkCount = 256, 16

func newSectionedInfo(shard record.ShardID) *table.Info {
	return &table.Info{
		ID: table.ID{Shard: shard, Number: 1}, DataBytes: (coldChunkCount + hotChunkCount) * chunkBytes,
		MetadataBytes: chunkBytes, KeyBytes: chunkBytes, HasSections: true, HotBytes: hotChunkCount * chunkBytes,
	}
}

func TestSuccessorKeepsWorkingSetWhileOwnerReadsOldRecords(t *testing.T) {
	c, owned, followed := newSmallCache(t, 3*hotChunkCount*chunkBytes), newSectionedInfo(0), newSectionedInfo(1)
	fill(c, 0, newClaim(cache.RoleOwner, owned), newClaim(cache.RoleSuccessor, followed))
	for index := range 2 * coldChunkCount {
		read(t, c, owned, getChunk(index/2))
		c.Update(time.Duration(index)*time.Second, nil, retention)
	}
	for _, info := range []*table.Info{owned, followed} {
		if !c.HasOnDisk(info, info.GetHotLocation().Cover(info.GetMetadataLocation())) {
			t.Errorf("the disk lacks a part of the working set of shard %d", info.ID.Shard)
		}
	}
}

func TestBacklogIsOnlyWorkingSet(t *testing.T) {
	const popularIndex = 100
	owner, incoming, info := newSmallCache(t, 1<<30), newSmallCache(t, 1<<30), newSectionedInfo(0)
	fill(owner, 0, newClaim(cache.RoleOwner, info))
	for round := range 4 {
		owner.RecordMemoryHit(info, getChunk(popularIndex))
		owner.Update(time.Duration(round)*time.Second, nil, retention)
	}
	incoming.Update(0, []cache.Claim{newClaim(cache.RoleIncoming, info)}, retention)
	incoming.ApplyHeat(0, owner.EncodeHeat(0, 100))
	if download := incoming.ReserveDownload(8<<20, cache.LaneUrgent); download != nil {
		t.Fatalf("a shard that serves no read has the urgent download %+v", download.Range)
	}
	downloadedBytes := 0
	for backlogs, _ := incoming.MeasureBacklogs(); len(backlogs) > 0; backlogs, _ = incoming.MeasureBacklogs() {
		download := incoming.ReserveDownload(8<<20, cache.LaneBackground)
		if running, _ := incoming.MeasureBacklogs(); len(running) == 0 {
			t.Fatal("a running download of the working set is no backlog")
		}
		download.Finish(getContent(download.Table, download.Range))
		downloadedBytes += download.Range.StoredBytes
	}
	if expected := (hotChunkCount + 2) * chunkBytes; downloadedBytes != expected ||
		!incoming.HasOnDisk(info, getChunk(popularIndex)) {
		t.Errorf("the backlog took %d bytes, expected %d with the popular chunk", downloadedBytes, expected)
	}
	rest := incoming.ReserveDownload(1<<20, cache.LaneBackground)
	if backlogs, hasWork := incoming.MeasureBacklogs(); rest == nil || len(backlogs) > 0 || !hasWork {
		t.Errorf("the next download is %+v with the backlogs %v, expected one of cold chunks with none", rest, backlogs)
	}
}
