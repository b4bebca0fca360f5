package manifest

import (
	"reflect"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func newExample() *Manifest {
	newInfo := func(number uint64, first, last string) *table.Info {
		newKey := func(account string) row.Key {
			return row.Key{Account: []byte(account), Collection: []byte("c"), Name: []byte("k")}
		}
		return &table.Info{
			ID: table.ID{Shard: 7, Epoch: 2, Number: number}, First: newKey(first),
			Last: newKey(last), DataBytes: 100, MetadataBytes: 50,
			MetadataChecksum: 1, RowCount: 2, TombstoneBytes: 3,
			RequestBytes: 4, MaxRequestTimeMs: 5, MaxDeletionIndex: 6,
			// The tables have several formats.
			RootBytes: 10, KeyBytes: int64(number % 3), HasSections: number%3 == 2,
			HotBytes: int64(number % 3 / 2 * 40),
		}
	}
	return &Manifest{
		Shard: 7, Epoch: 3, Sequence: 9, Checkpoint: record.Checkpoint{
			Position: record.Position{Epoch: 3, Index: 40}, MaxRequestTimeMs: 11,
		},
		HorizonMs: 10, ErasedIndex: 5, Runs: []Run{
			{newInfo(3, "b", "c")}, {newInfo(1, "a", "b"), newInfo(2, "c", "d")},
		},
		ClusterID: "cluster", Heads: Run{newInfo(4, "a", "d")}, HeadsIndex: 30,
		NextHeads: NextHeads{40, newInfo(0, "b", "b").First, Run{newInfo(7, "a", "a")}},
		Merges: []Merge{
			{0, 2, newInfo(0, "b", "b").First, Output{Run{newInfo(5, "a", "a")}, Run{newInfo(6, "a", "a")}}},
		},
		History: History{20, 12, []Interval{{40, 13, []Run{{newInfo(3, "b", "c")}}}}},
	}
}

func TestRoundTrip(t *testing.T) {
	expected := newExample()
	actual, err := Decode(7, bucket.Object{Data: expected.Encode()})
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Decode returned %+v and %v, expected %+v", actual, err, expected)
	}
	expected.Source = record.SourcePosition{Phase: record.SourceCopying, NextIndex: 3, HorizonMs: 4, CopiedKey: "k"}
	actual, err = Decode(7, bucket.Object{Data: expected.Encode()})
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Decode returned %+v and %v for a standby, expected %+v", actual, err, expected)
	}
	if _, err := Decode(8, bucket.Object{Data: expected.Encode()}); err == nil {
		t.Error("the manifest of another shard was accepted")
	}
	if _, err := Decode(7, bucket.Object{ETag: "of an empty object"}); err == nil {
		t.Error("an empty object was taken for an absent manifest")
	}
}

// FuzzDecode computes a valid checksum, so that it reaches the decoder behind it.
func FuzzDecode(f *testing.F) {
	payload, _ := format.Open(newExample().Encode())
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, err := Decode(7, bucket.Object{Data: format.End(append(format.Begin(nil), payload...), 0)})
		if err != nil {
			return
		}
		if second, err := Decode(7, bucket.Object{Data: first.Encode()}); err != nil ||
			!reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v (%v) when it was encoded again", first, second, err)
		}
	})
}
