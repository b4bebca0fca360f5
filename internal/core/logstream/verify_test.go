package logstream

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestVerifyNamesEachBadSegmentOfAStream(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed ", isSealed), func(t *testing.T) {
			f := newFixture(t)
			f.flush(0, 0, 0, 0, 0, 0, 0)
			if isSealed {
				f.sealCleanly()
			}
			var expected, named []string
			for _, sequence := range []Sequence{0, 1, 3, 5} {
				expected = append(expected, getSlotKey(testStreamID, sequence))
			}
			for _, key := range expected[:3] {
				f.damage(key, func([]byte) []byte { return nil })
			}
			f.damage(expected[3], func(data []byte) []byte { return data[:len(data)-1] })
			report, err := Verify(t.Context(), f.reader.Client, nil)
			for _, problem := range report.Problems {
				named = append(named, record.ConvertError(problem).ObjectKey)
			}
			if err != nil || !slices.Equal(named, expected) {
				t.Errorf("Verify named %v, %v; expected %v", named, err, expected)
			}
		})
	}
}
