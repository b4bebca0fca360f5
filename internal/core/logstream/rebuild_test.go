package logstream

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func (f *fixture) expectOnlyProblem(key string) {
	f.Helper()
	report, err := Verify(f.Context(), f.reader.Client, nil)
	if err != nil || len(report.Problems) != 1 {
		f.Fatalf("Verify = %v, %v; expected one problem", report.Problems, err)
	}
	f.expectCorruption(report.Problems[0], key)
}

func TestLostSegmentSparesOtherShards(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 2)
	f.flush(0, 2, 1, 2, 1)
	var original []byte
	f.damage(key, func(data []byte) []byte { original = data; return nil })
	// The last header proves the loss to the first read, and the seal to the second.
	for range 2 {
		contents := f.mustRead(true)
		f.expectIndexes(contents, 0, 1)
		f.expectIndexes(contents, 2, 1, 2)
		if logs := contents.Logs; logs[0].Damage != nil || logs[2].Damage != nil ||
			logs[1].Damage == nil || logs[1].End != newPosition(2) {
			t.Fatalf("got %+v, %+v and %+v; expected damage only for shard 1, which ends at index 2",
				logs[0], logs[1], logs[2])
		}
		f.expectCorruption(contents.Logs[1].Damage, key)
		f.expectSlots(0, 1, 3, 4, 5)
		f.expectOnlyProblem(key)
	}
	if err := f.reader.Client.Create(t.Context(), key, original); err != nil {
		t.Fatal(err)
	}
	f.expectIndexes(f.mustRead(true), 1, 1, 2)
}

func TestDamagedLastHeaderIsRebuiltOrReported(t *testing.T) {
	// The last directory has a count and two rows of 5 bytes. The header's checksum follows it.
	const rowBytes, checksumBytes = 11, 4
	for offset, headerBytes := 0, 1; offset < headerBytes; offset++ {
		f, key := newFixture(t), getSlotKey(testStreamID, 2)
		f.flush(0, 1)
		f.submit(1, 2)
		f.executor.RunTasks()
		f.damage(key, func(data []byte) []byte {
			headerBytes = getHeaderBytes(data)
			data[offset] ^= 1 << (offset % 8)
			return data
		})
		f.expectOnlyProblem(key)
		if versionOffset <= offset && offset < headerSizeOffset+4 ||
			headerBytes-checksumBytes-rowBytes <= offset && offset < headerBytes-checksumBytes {
			_, err := f.read(true)
			f.expectCorruption(err, key)
			continue
		}
		contents := f.mustRead(true)
		f.expectIndexes(contents, 0, 1)
		f.expectIndexes(contents, 1, 1, 2)
		f.expectIndexes(contents, 2, 1)
		for shard, index := range f.flushed {
			if log := contents.Logs[record.ShardID(shard)]; log.End != newPosition(index) || log.Damage != nil {
				t.Fatalf("byte %d: shard %d has %+v, expected an intact log to index %d", offset, shard, log, index)
			}
		}
	}
}

func TestRebuiltHeaderOmitsNoFragment(t *testing.T) {
	for name, change := range map[string]func(data []byte, fragmentBytes int) []byte{
		"header size skips a fragment": func(data []byte, fragmentBytes int) []byte {
			data[headerSizeOffset] += byte(fragmentBytes)
			return data
		},
		"truncated by a fragment": func(data []byte, fragmentBytes int) []byte {
			data[0] ^= 1
			return data[:len(data)-fragmentBytes]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, key := newFixture(t), getSlotKey(testStreamID, 1)
			f.flushAllShards(2)
			f.damage(key, func(data []byte) []byte {
				return change(data, (len(data)-getHeaderBytes(data))/testShardCount)
			})
			_, err := f.read(true)
			f.expectCorruption(err, key)
		})
	}
}

func TestDamagedLastHeaderHidesNoLostSegment(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 1)
	f.flush(0, 1, 2, 2, 0)
	f.damage(key, func([]byte) []byte { return nil })
	f.damage(getSlotKey(testStreamID, 4), func(data []byte) []byte {
		data[getHeaderBytes(data)-1] ^= 1
		return data
	})
	contents := f.mustRead(true)
	f.expectSlots(0, 2, 3, 4, 5)
	f.expectIndexes(contents, 2, 1, 2)
	f.expectCorruption(contents.Logs[1].Damage, key)
}
