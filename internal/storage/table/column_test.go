package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// The lengths lie on both sides of shortNameBytes and shortPrefixBytes, and the list's memory is reused.
func TestNamesSurviveEncoding(t *testing.T) {
	var actual nameList
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var writer nameWriter
		var expected [][]byte
		var name []byte
		maxLength := 1 + random.IntN(3*shortNameBytes)
		for range 1 + random.IntN(40) {
			length := random.IntN(maxLength)
			name = slices.Clone(name[:random.IntN(min(length, len(name))+1)])
			for len(name) < length {
				name = append(name, byte(random.Uint32()))
			}
			writer.add(name)
			expected = append(expected, name)
		}
		columns, text := writer.finish(nil, nil)
		d := columnDecoder{codec.NewDecoder(columns), columns}
		var sharedLengths column
		actual.readColumns(&d, len(expected), &sharedLengths)
		if rest, isValid := actual.decode(&sharedLengths, text); d.Finish() != nil || !isValid || len(rest) > 0 {
			t.Fatalf("with seed %d, the decoder rejects the names or leaves %d bytes", seed, len(rest))
		}
		for index, name := range expected {
			if !bytes.Equal(actual.get(index), name) {
				t.Fatalf("with seed %d, name %d is %x, expected %x", seed, index, actual.get(index), name)
			}
		}
		if len(text) > 0 {
			if _, isValid := actual.decode(&sharedLengths, text[:len(text)-1]); isValid {
				t.Fatalf("with seed %d, the decoder accepts a truncated text", seed)
			}
		}
	}
}
