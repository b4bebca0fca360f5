package logstream

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

// A trim that was interrupted leaves segments below the bound, whose floors are then all that shows the epochs.
func TestSummaryKeepsFloorsOfBoundBesideDamagedSegment(t *testing.T) {
	f := newFixture(t)
	f.flush(0, 0)
	f.release(0, 2)
	f.executor.RunTasks()
	key := getSlotKey(testStreamID, 1)
	if err := f.store.Delete(t.Context(), []string{key}); err != nil {
		t.Fatal(err)
	}
	client := bucket.Client{Store: f.store, Runtime: &f.executor}
	if err := client.Create(t.Context(), key, make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	summary, err := f.reader.readSummary(t.Context())
	if err != nil || summary.Floors.Positions[0].Epoch != 1 {
		t.Errorf("the summary is %+v with error %v, expected a floor of shard 0 in epoch 1", summary, err)
	}
}
