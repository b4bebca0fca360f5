package logstream

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var exampleSegment = &Segment{
	Stream: testStreamID, Sequence: 300, FlushedCount: 298,
	Extents: []Extent{
		{Shard: 200, First: 5, Last: 300, End: record.Position{Epoch: 2, Index: 9}, Durable: newPosition(7)},
	},
	Fragments: []ShardFragment{{200, record.Fragment{Previous: newPosition(7), Entries: []record.Entry{
		record.NewEntry(newPosition(8), record.EntryWrite, []byte("body")),
		record.NewEntry(record.Position{Epoch: 2, Index: 9}, record.EntryStart, nil),
	}}}},
}

func wrapPayload(format codec.Format, payload []byte) []byte {
	return format.End(append(format.Begin(nil), payload...), 0)
}

func TestSegmentRoundTrips(t *testing.T) {
	encoded := AppendSegment([]byte("prefix"), exampleSegment)[len("prefix"):]
	expected := *exampleSegment
	expected.directories = []directory{newDirectory(expected.Fragments, 0)}
	if actual, err := DecodeSegment(encoded); err != nil || !reflect.DeepEqual(actual, &expected) {
		t.Errorf("got %+v, %v; expected %+v", actual, err, expected)
	}
	for index := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[index] ^= 1
		for _, data := range [][]byte{damaged, encoded[:index]} {
			if _, err := DecodeSegment(data); err == nil {
				t.Errorf("a segment of %d bytes with damage at offset %d was accepted", len(data), index)
			}
		}
	}
}

func TestSizeDistinguishesSealFromSegment(t *testing.T) {
	if !IsSeal(len(Stream{}.encodeSeal(true))) || !IsSeal(len(Stream{}.encodeSeal(false))) ||
		len(AppendSegment(nil, &Segment{})) <= sealBytes {
		t.Error("expected seals of sealBytes, and larger segments")
	}
}

func TestParseSlotKey(t *testing.T) {
	stream, sequence, ok := ParseSlotKey("streams/0000000000000abc/log/000000000012")
	if !ok || stream != testStreamID || sequence != 12 {
		t.Errorf("got %v, %d, %v", stream, sequence, ok)
	}
	for _, key := range []string{
		"", "map", getBoundKey(testStreamID), getStreamPrefix(testStreamID) + "log/", "streams/x/log/1",
	} {
		if _, _, ok := ParseSlotKey(key); ok {
			t.Errorf("%q was accepted", key)
		}
	}
}

func FuzzDecodeSegment(f *testing.F) {
	for _, segment := range []*Segment{{}, exampleSegment} {
		header := segment.appendHeader(nil)
		payload, _ := segmentFormat.Open(header)
		f.Add(payload, AppendSegment(nil, segment)[len(header):])
	}
	f.Fuzz(func(t *testing.T, payload, fragments []byte) {
		_, _ = DecodeSegment(wrapPayload(version1Format, payload))
		first, err := DecodeSegment(append(wrapPayload(segmentFormat, payload), fragments...))
		if err != nil {
			return
		}
		if second, err := DecodeSegment(AppendSegment(nil, first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("got %+v, %v; expected %+v", second, err, first)
		}
	})
}

// FuzzReadStream gives one object of a sealed stream an arbitrary payload with a valid checksum.
func FuzzReadStream(f *testing.F) {
	objects := []struct {
		key    string
		format codec.Format
	}{
		{getSlotKey(testStreamID, 1), segmentFormat}, {getSlotKey(testStreamID, 2), segmentFormat},
		{getSlotKey(testStreamID, 3), sealFormat}, {getBoundKey(testStreamID), boundFormat},
	}
	segment, _ := segmentFormat.Open((&Segment{
		Stream: testStreamID, Sequence: 2, Extents: []Extent{{Last: 2, End: newPosition(2)}},
		Fragments: []ShardFragment{{}},
	}).appendHeader(nil))
	for index, payload := range [][]byte{segment, segment, {1}, codec.AppendUint64(nil, 2)} {
		f.Add(uint8(index), payload)
	}
	f.Fuzz(func(t *testing.T, objectIndex uint8, payload []byte) {
		stream, object := newFixture(t), objects[int(objectIndex)%len(objects)]
		stream.flush(0, 0, 1)
		stream.release(0, 1)
		stream.sealCleanly()
		stream.damage(object.key, func([]byte) []byte { return wrapPayload(object.format, bytes.Clone(payload)) })
		if _, err := stream.read(false); err != nil {
			stream.expectCorruption(err, KeyPrefix)
		}
	})
}
