package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

// checkpointDocuments writes records that lzpack compresses well, and returns their values.
func (f *fixture) checkpointDocuments(count int) (values [][]byte) {
	for index := range count {
		values = append(values, fmt.Appendf(nil, `{"type":"reference","target":"%x"}`, generateBytes(f.random, 30)))
		f.write("alice", newPut(fmt.Sprintf("%07d", index), values[index]))
	}
	f.checkpoint()
	return values
}

func TestPackedBlocksNeedClusterVersion5(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		f := newFixture(t, 1, storage.Config{})
		f.setClusterVersion(version)
		f.checkpointDocuments(300)
		hasPackedBlock := slices.ContainsFunc(f.listTables(), func(key string) bool {
			return bytes.Contains(f.getObject(key).Data, []byte(lzpack.Magic))
		})
		if problems := f.verify().Problems; hasPackedBlock != (version >= clusterversion.V5) || len(problems) > 0 {
			t.Errorf("with cluster version %d, hasPackedBlock is %v and the problems are %v",
				version, hasPackedBlock, problems)
		}
	}
}

// A read decodes a packed block only through its own value, so it must not leave that block to later reads.
func TestPartlyDecodedBlockIsNotCached(t *testing.T) {
	const recordCount = 300
	for _, needsTask := range []bool{false, true} {
		for _, memoryLimitBytes := range []int64{0, 64 << 20} {
			files := &cachetest.FileSystem{WouldBlock: func() bool { return needsTask }}
			f := newFixture(t, 1, storage.Config{
				Cache: newCache(t, cache.Config{MemoryLimitBytes: memoryLimitBytes, FileSystem: files}),
			})
			values := f.checkpointDocuments(recordCount)
			f.takeOver()
			f.advance(5 * time.Second)
			for index := range recordCount {
				query := newGet("alice", fmt.Sprintf("%07d", index))
				if index%10 >= 8 {
					query.Kind, query.Limit, query.Reverse = record.QueryRecords, 20, index%10 == 8
				}
				page, failure := f.read(query)
				expectCode(t, failure, record.CodeOK)
				for _, next := range page.Rows {
					number, err := strconv.Atoi(string(next.Key))
					if err != nil || !bytes.Equal(next.Value, values[number]) {
						t.Fatalf("the value of %s is %q, expected %q", next.Key, next.Value, values[number])
					}
				}
			}
		}
	}
}
