package jsonl

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	wordBytes = 8
	// lowBits and highBits have the lowest and the highest bit of each byte of a word.
	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// encodedByte is the form of a byte within a JSON string, as a little-endian word.
type encodedByte struct {
	word      uint64
	sizeBytes int
}

var encodedBytes = buildEncodedBytes()

func buildEncodedBytes() (table [256]encodedByte) {
	for index := range table {
		encoded := []byte{byte(index)}
		if index < utf8.RuneSelf {
			quoted, _ := jsontext.AppendQuote(nil, encoded)
			encoded = quoted[1 : len(quoted)-1]
		}
		var padded [wordBytes]byte
		sizeBytes := copy(padded[:], encoded)
		table[index] = encodedByte{binary.LittleEndian.Uint64(padded[:]), sizeBytes}
	}
	return table
}

// AppendString appends text as a JSON string, with U+FFFD for any invalid UTF-8.
func AppendString[Text ~string | ~[]byte](dst []byte, text Text) []byte {
	if utf8.Valid([]byte(text)) {
		return appendValidString(dst, []byte(text))
	}
	// The only error reports that a replacement was made.
	dst, _ = jsontext.AppendQuote(dst, text)
	return dst
}

// appendValidString is jsontext.AppendQuote for valid UTF-8, a word at a time. See journal/decisions/http-speed.md.
func appendValidString(dst, text []byte) []byte {
	dst = append(slices.Grow(dst, len(text)+len(`""`)), '"')
	for len(text) >= wordBytes {
		word := binary.LittleEndian.Uint64(text)
		dst = binary.LittleEndian.AppendUint64(dst, word)
		marks := markEscapedBytes(word)
		if marks == 0 {
			text = text[wordBytes:]
			continue
		}
		plainBytes := bits.TrailingZeros64(marks) / 8
		dst, text = dst[:len(dst)-wordBytes+plainBytes], text[plainBytes:]
		for ; len(text) > 0 && encodedBytes[text[0]].sizeBytes > 1; text = text[1:] {
			dst = appendEncodedByte(dst, text[0])
		}
	}
	for _, character := range text {
		dst = appendEncodedByte(dst, character)
	}
	return append(dst, '"')
}

// markEscapedBytes returns 0 if word has no control character, quote or backslash. Otherwise the lowest set bit is in
// the first such byte. A borrow can mark later bytes wrongly.
func markEscapedBytes(word uint64) uint64 {
	quotes, backslashes := word^'"'*lowBits, word^'\\'*lowBits
	return ((word - ' '*lowBits) | (quotes - lowBits) | (backslashes - lowBits)) &^ word & highBits
}

func appendEncodedByte(dst []byte, character byte) []byte {
	encoded := &encodedBytes[character]
	return binary.LittleEndian.AppendUint64(dst, encoded.word)[:len(dst)+encoded.sizeBytes]
}
