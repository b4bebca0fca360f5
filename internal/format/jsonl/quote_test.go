package jsonl_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/internal/format/jsonl"
)

func compareWithLibrary(t *testing.T, text []byte) {
	t.Helper()
	expected, _ := jsontext.AppendQuote([]byte("prefix"), text)
	if actual := jsonl.AppendString([]byte("prefix"), text); !bytes.Equal(actual, expected) {
		t.Fatalf("text %q gave %q, expected %q", text, actual, expected)
	}
}

// Pairs cover the borrow from one byte of a word into the next, and all characters of two bytes.
func TestStringMatchesLibraryForEachBytePairAtEachOffset(t *testing.T) {
	for offset := range 10 {
		text := []byte("abcdefghijkl")
		for pair := range 1 << 16 {
			text[offset], text[offset+1] = byte(pair), byte(pair>>8)
			expected, _ := jsontext.AppendQuote(nil, text)
			if actual := jsonl.AppendString(nil, text); !bytes.Equal(actual, expected) {
				t.Fatalf("text %q gave %q, expected %q", text, actual, expected)
			}
		}
	}
}

func FuzzStringMatchesLibrary(f *testing.F) {
	for _, text := range []string{
		"", `{"a":"\\b"}`, "<é>&\u2028\ufffd😀\x7f", strings.Repeat("\x00", 17), "\xed\xa0\x80",
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(compareWithLibrary)
}

func BenchmarkString(b *testing.B) {
	like := []byte(`{"$type":"likes","createdAt":"2026-01-02T03:04:05.678Z","subject":{"cid":"bafyrei` +
		strings.Repeat("k", 52) + `","uri":"at://did:plc:abcdefghijklmnopqrstuvwx/app.bsky.feed.post/3kabcdefghijk"}}`)
	b.Run("like", func(b *testing.B) { measureQuoting(b, like) })
	b.Run("zeros", func(b *testing.B) { measureQuoting(b, make([]byte, len(like))) })
}

func measureQuoting(b *testing.B, text []byte) {
	var buffer []byte
	b.Run("library", func(b *testing.B) {
		b.SetBytes(int64(len(text)))
		for b.Loop() {
			buffer, _ = jsontext.AppendQuote(buffer[:0], text)
		}
	})
	b.Run("words", func(b *testing.B) {
		b.SetBytes(int64(len(text)))
		for b.Loop() {
			buffer = jsonl.AppendString(buffer[:0], text)
		}
	})
}
