package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/storage/row"
)

const testBlockBytes = 32 << 10

// buildCollections returns a table with a collection of each of recordCounts, whose values do not compress.
func buildCollections(valueBytes int, recordCounts ...int) (*Metadata, []byte) {
	builder, random := newTestBuilder(testBlockBytes, Version4), rand.NewChaCha8([32]byte{})
	next := row.Row{Key: row.Key{Account: []byte("alice")}}
	builder.Add(&next)
	next.Value = make([]byte, valueBytes)
	for index, recordCount := range recordCounts {
		for key := range recordCount {
			next.Collection, next.Name = fmt.Appendf(nil, "%03d", index), fmt.Appendf(nil, "%07d", key)
			_, _ = random.Read(next.Value)
			builder.Add(&next)
		}
	}
	info, object := builder.Finish()
	return parseTestMetadata(info, object), object
}

func countHotRows(m *Metadata) (count int) {
	for index := range m.BlockCount() {
		if entry := m.GetEntry(index); m.Info.IsHot(entry.Values) {
			count += entry.RowCount
		}
	}
	return count
}

func TestHotSectionHasFirstPageOfEachCollection(t *testing.T) {
	for _, test := range []struct {
		valueBytes       int
		recordCounts     []int
		expectedRowCount int
	}{
		{100, []int{1, 50, 117}, 168},
		{100, []int{118, 5000, 3, 5000}, 3*MaxHotRecordCount + 3},
		{10 << 10, []int{200}, 12},
		{maxHotBytes + 1, []int{3}, 0},
	} {
		m, object := buildCollections(test.valueBytes, test.recordCounts...)
		if _, err := readTable(m.Info, object); err != nil || countHotRows(m) != test.expectedRowCount {
			t.Errorf("%+v: %d rows are hot, and reading them returned %v", test, countHotRows(m), err)
		}
		if maxBytes := test.expectedRowCount*(test.valueBytes+20) + 4096; m.Info.HotBytes > int64(maxBytes) {
			t.Errorf("%+v: HotBytes is %d, expected at most %d", test, m.Info.HotBytes, maxBytes)
		}
	}
}

func TestColdValueIsNearItsKeyUnlessThatIsHot(t *testing.T) {
	const maxDistanceBytes = (stripeFactor + maxValuesFactor + 1) * testBlockBytes
	for _, valueBytes := range []int{0, 100, 1000, largeRowBytes - 100, largeRowBytes, 100 << 10} {
		m, _ := buildCollections(valueBytes, min(20_000, 4<<20/(valueBytes+1)))
		for index := range m.BlockCount() {
			entry := m.GetEntry(index)
			isKeyHot := m.Info.IsHot(entry.Location)
			if m.Info.IsHot(entry.Values) {
				continue
			}
			if isKeyHot != (valueBytes >= largeRowBytes) ||
				!isKeyHot && entry.Cover(entry.Values).StoredBytes > maxDistanceBytes {
				t.Fatalf("with values of %d bytes, block %d is at %+v in %+v", valueBytes, index, entry, m.Info)
			}
		}
	}
}
