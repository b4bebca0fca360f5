package change

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestCursorRoundTripsAndDetectsDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, 50).Draw(t, "shard count")
		partitionCount := rapid.IntRange(1, shardCount).Draw(t, "partition count")
		cursor, _ := NewCursor("cluster", shardCount, rapid.IntRange(0, partitionCount-1).Draw(t, "partition"),
			partitionCount, rapid.Int64Min(0).Draw(t, "since"))
		for index := range cursor.Positions {
			cursor.Positions[index].NextIndex = rapid.OneOf(rapid.Uint64Max(1), rapid.Uint64()).Draw(t, "index")
			cursor.Positions[index].LossEpoch = record.Epoch(rapid.Uint32Max(2).Draw(t, "loss epoch"))
			cursor.Positions[index].Timeline = record.TimelineID(rapid.Uint64Max(3).Draw(t, "timeline") << 62)
		}
		text := cursor.String()
		if parsed, err := ParseCursor(text, "cluster", shardCount); err != nil || !reflect.DeepEqual(parsed, cursor) {
			t.Fatalf("parsed %+v with error %v, expected %+v", parsed, err, cursor)
		}
		_, err := ParseCursor(text, "other", shardCount+1)
		if record.ConvertError(err).Code != record.CodeCursorExpired {
			t.Fatalf("another cluster gave error %v", err)
		}
		if _, err := ParseCursor(text[:rapid.IntRange(0, len(text)-1).Draw(t, "length")],
			"cluster", shardCount); record.ConvertError(err).Code != record.CodeInvalidArgument {
			t.Fatalf("a truncated cursor gave error %v", err)
		}
	})
}

func TestCursorIsCompact(t *testing.T) {
	cursor, _ := NewCursor("cluster", 4096, 0, 1, 0)
	if sizeBytes := len(cursor.String()); sizeBytes > 100 {
		t.Errorf("the cursor of an idle cluster has %d bytes", sizeBytes)
	}
	// A year at 60,000 writes a second, with shards that differ by a tenth.
	random := rand.New(rand.NewPCG(1, 1))
	for index := range cursor.Positions {
		cursor.Positions[index].NextIndex = 440e6 + random.Uint64N(46e6)
	}
	if sizeBytes := len(cursor.String()); sizeBytes > 22<<10 {
		t.Errorf("the cursor of a busy cluster has %d bytes", sizeBytes)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendRequest(nil, &Request{MaxCount: 1, Positions: []Position{{Shard: 3, NextIndex: 9}}}))
	f.Add(AppendRequest(nil, &Request{Positions: []Position{{Timeline: 7}, {}, {Timeline: 8}}}))
	f.Add(AppendReply(nil, &Reply{
		Sections: []Section{
			{Items: []Item{{Write: []byte("w")}}}, {State: Failed, Failure: record.Errorf(record.CodeUnavailable, "m")},
		},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := ParseRequest(encoded, 4); err == nil {
			again, err := ParseRequest(AppendRequest(nil, request), 4)
			if err != nil || !reflect.DeepEqual(again, request) {
				t.Errorf("request %+v became %+v with error %v", request, again, err)
			}
		}
		if reply, err := ParseReply(encoded); err == nil {
			if again, err := ParseReply(AppendReply(nil, reply)); err != nil || !reflect.DeepEqual(again, reply) {
				t.Errorf("reply %+v became %+v with error %v", reply, again, err)
			}
		}
		_, _ = ParseCursor(sealCursor(encoded), "cluster", 4)
	})
}
