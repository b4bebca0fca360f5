package recovery

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task"
)

func TestOmittedAnswersStayUntilLossReport(t *testing.T) {
	stream := logstream.Stream{Client: bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}, ID: 7}
	first := record.Position{Epoch: 1, Index: 1}
	data := EncodeAnswers(stream.ID, StoredAnswers{{
		LogAnswer: &protocol.LogAnswer{Header: protocol.Header{Epoch: 2}},
		Fragments: []record.Fragment{{Entries: []record.Entry{record.NewEntry(first, record.EntryStart, nil)}}},
	}})
	if err := stream.Client.Create(t.Context(), logstream.GetAnswersKey(stream.ID), data); err != nil {
		t.Fatal(err)
	}
	m := &clustermap.Map{Shards: []clustermap.Shard{{DurableEpoch: 10}}}
	for _, isReported := range []bool{false, true} {
		if isReported {
			m.LossReports = []clustermap.LossReport{{Epoch: 10}}
		}
		isEmpty, pruneErr := PruneOmittedAnswers(t.Context(), stream, m)
		answers, err := LoadAnswers(t.Context(), stream.Client, stream.ID)
		if err != nil || isEmpty != isReported || (pruneErr == nil) != isReported || (len(answers) == 0) != isReported {
			t.Errorf("with isReported %t, the prune gives %t, %v and leaves %v, %v",
				isReported, isEmpty, pruneErr, answers, err)
		}
	}
}
