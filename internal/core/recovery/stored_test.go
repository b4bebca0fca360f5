package recovery

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
)

// FuzzDecodeAnswers checks that whatever decodes survives a round trip.
func FuzzDecodeAnswers(f *testing.F) {
	const process = 7
	first := record.Position{Epoch: 1, Index: 1}
	seed, _ := answersFormat.Open(EncodeAnswers(process, []StoredAnswer{{
		LogAnswer: &protocol.LogAnswer{
			Header: protocol.Header{Shard: 3, Epoch: 2}, End: first,
			WitnessFragments: []protocol.WitnessFragment{{Epoch: 1, End: first}},
		},
		Fragments: []record.Fragment{{Entries: []record.Entry{record.NewEntry(first, record.EntryStart, nil)}}},
	}}))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		answers, err := DecodeAnswers(process, answersFormat.End(append(answersFormat.Begin(nil), payload...), 0))
		if err != nil && !bytes.Equal(payload, seed) {
			return
		}
		encoded := EncodeAnswers(process, answers)
		again, againErr := DecodeAnswers(process, encoded)
		if err != nil || againErr != nil || !bytes.Equal(EncodeAnswers(process, again), encoded) {
			t.Fatalf("the answers %+v changed in a round trip, with the errors %v and %v", answers, err, againErr)
		}
	})
}
