package logstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestBadSegmentKeepsNoLaterOneOfCheckpointedShard(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"intact":  func(data []byte) []byte { return data },
		"damaged": func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"missing": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f, laterKey := newExpiringFixture(t), getSlotKey(testStreamID, 2)
			f.flush(1)
			f.released[1] = f.flushed[1]
			f.damage(getSlotKey(testStreamID, 1), change)
			f.executor.Time += 24 * time.Hour
			_, err := f.collect(f.getExpiry())
			if _, getErr := f.store.Get(f.Context(), laterKey, bucket.Range{}); getErr == nil {
				err = fmt.Errorf("%s outlives its checkpoint by a day; Collect gave %w", laterKey, err)
			}
			if name != "intact" {
				knownbug.ExpectFailure(t, "bad-segment-keeps-later-ones", "outlives its checkpoint", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
