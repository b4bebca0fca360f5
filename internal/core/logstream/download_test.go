package logstream

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func (f *fixture) mustDownload(request *Request) Contents {
	f.Helper()
	contents, err := f.reader.Read(f.Context(), request)
	if err != nil {
		f.Fatal(err)
	}
	return contents
}

func TestReadDownloadsOnlyNeededFragments(t *testing.T) {
	const groupCount, bodyBytes = 4, 256 << 10
	const segmentCount = groupCount * groupSegmentCount
	f := newFixture(t)
	f.bodyBytes = bodyBytes
	f.flushAllShards(segmentCount)
	for name, test := range map[string]struct {
		shards                          []record.ShardID
		heldIndex                       uint64
		windowBytes                     int64
		getCount, downloadFragmentCount int64
	}{
		"one shard":       {[]record.ShardID{1}, 0, 16 << 20, segmentCount, segmentCount},
		"held prefix":     {[]record.ShardID{1}, segmentCount - 3, 16 << 20, 3, 3},
		"adjacent shards": {[]record.ShardID{0, 1}, 0, 16 << 20, segmentCount, 2 * segmentCount},
		"large fragments": {[]record.ShardID{0, 1}, 0, 4 << 20, 2 * segmentCount, 2 * segmentCount},
		"large gap":       {[]record.ShardID{0, 2}, 0, 16 << 20, 2 * segmentCount, 2 * segmentCount},
		"small gap":       {[]record.ShardID{0, 2}, 0, 64 << 20, segmentCount, 3 * segmentCount},
	} {
		contents := f.mustDownload(&Request{
			Shards: test.shards, HeldIndexes: map[record.ShardID]uint64{1: test.heldIndex},
			Window: &Window{LimitBytes: test.windowBytes},
		})
		var expected []uint64
		for index := test.heldIndex; index < segmentCount; index++ {
			expected = append(expected, index+1)
		}
		for _, shard := range test.shards {
			f.expectIndexes(contents, shard, expected...)
		}
		// The bound and each group's header take one GET.
		if actual := f.readerStore.getCount.Swap(0) - 1 - groupCount; actual != test.getCount {
			t.Errorf("%s: the fragments took %d GETs, expected %d", name, actual, test.getCount)
		}
		actual := (f.readerStore.readBytes.Swap(0) - groupCount*headerReadBytes) / bodyBytes
		if actual != test.downloadFragmentCount {
			t.Errorf("%s: %d fragments were downloaded, expected %d", name, actual, test.downloadFragmentCount)
		}
	}
}

func TestRefusedShardIsMeasuredButNotReturned(t *testing.T) {
	const segmentCount, bodyBytes = 10, 100 << 10
	for _, isVersion1 := range []bool{false, true} {
		f := newFixture(t)
		f.bodyBytes = bodyBytes
		f.flushAllShards(segmentCount)
		if isVersion1 {
			f.convertToVersion1()
		}
		var requestedBytes, heldBytes int64
		contents := f.mustDownload(&Request{
			Shards: []record.ShardID{0, 1}, Window: &Window{},
			Admit: func(shard record.ShardID, sizeBytes int64) bool {
				if shard == 1 {
					return true
				}
				requestedBytes += sizeBytes
				if requestedBytes > 3*bodyBytes {
					return false
				}
				heldBytes += sizeBytes
				return true
			},
			OnDrop: func(_ record.ShardID, sizeBytes int64) { heldBytes -= sizeBytes },
		})
		f.expectIndexes(contents, 0)
		fragmentCount := len(contents.Logs[1].Fragments)
		if fragmentCount != segmentCount || requestedBytes/bodyBytes != segmentCount || heldBytes != 0 {
			t.Errorf("shard 1 has %d fragments, and shard 0 requested %d bytes and holds %d; "+
				"expected %d fragments, their size, and 0", fragmentCount, requestedBytes, heldBytes, segmentCount)
		}
		if fragmentCount := f.readerStore.readBytes.Load() / bodyBytes; !isVersion1 && fragmentCount != segmentCount {
			t.Errorf("%d fragments were downloaded, expected the %d of shard 1", fragmentCount, segmentCount)
		}
	}
}

func TestRelocatedLogTakesMemoryOfCollectedFragments(t *testing.T) {
	f := newExpiringFixture(t)
	var requestedBytes int64
	request := &Request{Shards: []record.ShardID{0}, ShouldSeal: true,
		Window: &Window{}, Admit: func(_ record.ShardID, sizeBytes int64) bool {
			requestedBytes += sizeBytes
			return true
		}}
	request.Layout = f.mustDownload(request).Layout
	expectedBytes := requestedBytes
	f.trimAsController(time.Hour)
	requestedBytes = 0
	f.expectIndexes(f.mustDownload(request), 0, 1, 2)
	if requestedBytes > expectedBytes*3/2 {
		t.Errorf("the read requested %d bytes, expected about %d", requestedBytes, expectedBytes)
	}
}

func TestWithdrawnAdmissionDropsFragments(t *testing.T) {
	f, callCount := newFixture(t), 0
	f.flush(0, 0, 0)
	admit := func(record.ShardID, int64) bool { callCount++; return callCount <= 2 }
	f.expectIndexes(f.mustDownload(&Request{Shards: []record.ShardID{0}, Admit: admit, Window: &Window{}}), 0)
}

func TestDamagedHeaderSparesItsGroup(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, groupSegmentCount-1)
	f.flushAllShards(groupSegmentCount + 1)
	f.damage(key, func(data []byte) []byte { data[20] ^= 1; return data })
	log := f.mustRead(true).Logs[0]
	f.expectCorruption(log.Damage, key)
	if len(log.Fragments) != groupSegmentCount {
		t.Errorf("got %d fragments, expected %d", len(log.Fragments), groupSegmentCount)
	}
}

func TestDamagedFragmentSparesOthersInItsRange(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 0)
	f.flushAllShards(1)
	f.damage(key, func(data []byte) []byte { data[getHeaderBytes(data)] ^= 1; return data })
	contents := f.mustDownload(&Request{Shards: []record.ShardID{0, 1}, Window: &Window{LimitBytes: 1 << 20}})
	f.expectCorruption(contents.Logs[0].Damage, key)
	f.expectIndexes(contents, 0)
	f.expectIndexes(contents, 1, 1)
}

func TestRangeOfForeignSegmentIsRejected(t *testing.T) {
	f, key := newFixture(t), getSlotKey(testStreamID, 0)
	f.flush(0, 0)
	f.damage(key, func(data []byte) []byte {
		segment, _ := DecodeSegment(data)
		segment.Stream++
		return AppendSegment(nil, segment)
	})
	contents := f.mustRead(true)
	f.expectCorruption(contents.Logs[0].Damage, key)
	f.expectIndexes(contents, 0, 2)
}

func TestHeaderLargerThanFirstRead(t *testing.T) {
	f, segment := newFixture(t), *exampleSegment
	segment.Sequence, segment.Extents = 0, make([]Extent, headerReadBytes/20)
	segment.Extents[0] = Extent{Shard: 200, End: segment.Fragments[0].End()}
	err := f.reader.Client.Create(t.Context(), getSlotKey(testStreamID, 0), AppendSegment(nil, &segment))
	if err != nil {
		t.Fatal(err)
	}
	f.expectIndexes(f.mustDownload(&Request{Shards: []record.ShardID{200}, Window: &Window{}}), 200, 9)
}

func TestLargeHeaderTakesOneGetIfItsShardCountIsExpected(t *testing.T) {
	const shardCount = 10_000
	f, segment := newFixture(t), &Segment{Stream: testStreamID}
	for shard := range record.ShardID(shardCount) {
		segment.Extents = append(segment.Extents, Extent{Shard: shard, End: newPosition(1)})
	}
	err := f.reader.Client.Create(f.Context(), getSlotKey(testStreamID, 0), AppendSegment(nil, segment))
	if err != nil {
		t.Fatal(err)
	}
	for ownedShardCount, expectedGetCount := range map[int]int64{0: 2, shardCount: 1} {
		f.reader.OwnedShardCount = ownedShardCount
		header, err := f.reader.readHeader(f.Context(), 0)
		if err != nil || len(header.Extents) != shardCount {
			t.Fatalf("reading the header gave error %v, expected %d extents", err, shardCount)
		}
		getCount := f.readerStore.getCount.Swap(0)
		if getCount != expectedGetCount {
			t.Errorf("OwnedShardCount %d took %d GETs, expected %d", ownedShardCount, getCount, expectedGetCount)
		}
	}
}
