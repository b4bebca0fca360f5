package backup

import (
	"context"
	"errors"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
)

// copyingServer copies between two stores. Its faults concern only tables, and so pass the probe.
type copyingServer struct {
	source, destination bucket.Store

	isRefusing, ignoresCondition, omitsChecksum bool
	fails, losesReply, changesData              bool

	downloadCount, uploadCount atomic.Int64
}

func (s *copyingServer) copyObject(ctx context.Context, sourceKey, sourceETag, key string) (bucket.Copy, error) {
	isTable := strings.Contains(key, "/tables/")
	object, err := s.source.Get(ctx, sourceKey, bucket.Range{})
	if err != nil || object.ETag != sourceETag || s.isRefusing || s.fails && isTable {
		return bucket.Copy{}, errors.New("the copy has failed")
	}
	if s.changesData && isTable {
		object.Data[0] ^= 1
	}
	var existing bucket.Object
	if s.ignoresCondition {
		existing, _ = s.destination.Get(ctx, key, bucket.Range{})
	}
	etag, err := s.destination.Put(ctx, key, object.Data, existing.ETag)
	if s.losesReply && isTable {
		return bucket.Copy{}, errors.New("the reply is lost")
	}
	if s.omitsChecksum {
		return bucket.Copy{ETag: etag}, err
	}
	return bucket.Copy{ETag: etag, Checksum: crc32.ChecksumIEEE(object.Data), HasChecksum: true}, err
}

func (s *copyingServer) newTransfer(source, destination bucket.Store) *Transfer {
	s.source, s.destination = source, destination
	s.downloadCount.Store(0)
	s.uploadCount.Store(0)
	countTables := func(countedMethod string, count *atomic.Int64) func(method, key string) {
		return func(method, key string) {
			if method == countedMethod && strings.Contains(key, "/tables/") {
				count.Add(1)
			}
		}
	}
	transfer := NewTransfer(hookedStore{source, countTables("GET", &s.downloadCount)},
		hookedStore{destination, countTables("PUT", &s.uploadCount)})
	transfer.CopyOnServer = s.copyObject
	return transfer
}

func TestServerCopiesOnlyWhatItProvesIntact(t *testing.T) {
	cluster := newClusterWithTables(t, 1)
	for name, test := range map[string]struct {
		server *copyingServer
		// The counts are the downloads and uploads of the backup, and then those of the restore.
		expectedCounts [4]int64
	}{
		"checksum":          {&copyingServer{}, [4]int64{1, 0, 0, 0}},
		"no checksum":       {&copyingServer{omitsChecksum: true}, [4]int64{1, 0, 1, 0}},
		"no permission":     {&copyingServer{isRefusing: true}, [4]int64{1, 1, 1, 1}},
		"ignored condition": {&copyingServer{ignoresCondition: true}, [4]int64{1, 1, 1, 1}},
		"failure":           {&copyingServer{fails: true}, [4]int64{2, 1, 1, 1}},
		"lost reply":        {&copyingServer{losesReply: true}, [4]int64{2, 1, 1, 1}},
		"changed data":      {&copyingServer{changesData: true}, [4]int64{2, 1, 1, 1}},
		"changed ETag":      {&copyingServer{changesData: true, omitsChecksum: true}, [4]int64{2, 1, 2, 1}},
		"unreported change": {&copyingServer{changesData: true, losesReply: true}, [4]int64{3, 2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s, copied, restored := test.server, memstore.New(), memstore.New()
			_, err := s.newTransfer(cluster, copied).Backup(t.Context(), 1)
			requireSuccess(t, err)
			counts := [4]int64{s.downloadCount.Load(), s.uploadCount.Load()}
			_, err = s.newTransfer(copied, restored).Restore(t.Context(), time.Time{})
			requireSuccess(t, err)
			if counts[2], counts[3] = s.downloadCount.Load(), s.uploadCount.Load(); counts != test.expectedCounts {
				t.Errorf("the counts are %v, expected %v", counts, test.expectedCounts)
			}
			expectRestored(t, cluster, restored)
			expectNoObjects(t, copied, "probe/")
		})
	}
}

func TestRestoreOnServerRefusesADamagedTableAndResumesAfterItsRepair(t *testing.T) {
	const key = "shards/0/tables/1-1"
	cluster, restored := newClusterWithTables(t, 1), memstore.New()
	copied := &damagedStore{Store: addGeneration(t, cluster, memstore.New()), damagedKey: key}
	_, err := new(copyingServer).newTransfer(copied, restored).Restore(t.Context(), time.Time{})
	expectErrorText(t, err, key)
	// The damaged copy is in the destination, with the right size.
	copied.isRepaired.Store(true)
	_, err = new(copyingServer).newTransfer(copied, restored).Restore(t.Context(), time.Time{})
	requireSuccess(t, err)
	expectRestored(t, cluster, restored)
}
