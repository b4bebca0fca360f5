package logstream

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestSummariesSkipRegistrationsOfFailedStarts(t *testing.T) {
	f := newFixture(t)
	client := f.reader.Client
	err := client.Create(t.Context(), getSlotKey(testStreamID, 0), f.reader.encodeSeal(true))
	for process := clustermap.Incarnation(1); err == nil && process <= testStreamID; process++ {
		err = client.Create(t.Context(), clustermap.RegistrationKeyPrefix+process.String(), []byte{1})
	}
	if err != nil {
		t.Fatal(err)
	}
	summaries, err := ReadSummaries(t.Context(), client, new(clustermap.Map))
	if getCount := f.readerStore.getCount.Load(); err != nil || len(summaries) != 1 || getCount != 1 {
		t.Errorf("got %d summaries, %d GETs and error %v, expected one summary and the GET of its bound",
			len(summaries), getCount, err)
	}
}
