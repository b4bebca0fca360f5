package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

const copyBlockBytes, copyValueBytes, copyValueCount = 8 << 10, 128, 16

// valueSource is a pass over a table whose values have one size, so that their offsets recur in each block.
type valueSource struct {
	version int
	origin  row.ValueOrigin
	content []byte
	// blocks has the encoding of each block so far.
	blocks [][]byte
}

func (s *valueSource) readValue(random *rand.Rand) []byte {
	if s.origin.ValueOffset += copyValueBytes; s.origin.ValueOffset >= len(s.content) {
		s.content = generateIdentifiers(random)[:copyValueCount*copyValueBytes]
		encoded := append(appendZstd(nil, s.content), encodingZstd)
		if s.version >= Version4 {
			encoded = append(lzpack.Encode(nil, s.content), encodingPacked)
		}
		s.blocks = append(s.blocks, bytes.Clone(encoded))
		// A rewrite recycles its input before the Builder has finished.
		clear(s.origin.Stored)
		s.origin = row.ValueOrigin{
			Stored: append(encoded, 0, 0, 0, 0), BlockOffset: int64(len(s.blocks)), DecodedBytes: len(s.content),
		}
	}
	return s.content[s.origin.ValueOffset:][:copyValueBytes]
}

// rewriteValues builds a table of the values of two sources. One in changeInterval rows changes the source or the
// collection, follows dropped values, or has no source. It checks all values, and returns the share of copied blocks.
func rewriteValues(t *testing.T, version int, seed uint64, changeInterval int) (copiedShare float64) {
	random, builder := rand.New(rand.NewPCG(seed, 0)), newTestBuilder(copyBlockBytes, version)
	source, other := &valueSource{version: version}, &valueSource{version: version}
	account, collectionIndex := row.Row{Key: row.Key{Account: []byte("alice")}, Revision: record.Position{Index: 1}}, 0
	builder.Add(&account)
	var expected [][]byte
	for index := range 3000 {
		next := account
		switch random.IntN(5 * changeInterval) {
		case 0:
			source, other = other, source
		case 1:
			collectionIndex++
		case 2:
			for range []int{1, copyValueCount}[random.IntN(2)] {
				source.readValue(random)
			}
		case 3:
			next.IsTombstone = true
		case 4:
			next.Value = bytes.Repeat([]byte("x"), copyValueBytes)
		}
		if !next.IsTombstone && next.Value == nil {
			next.Value, next.Origin = source.readValue(random), &source.origin
		}
		next.Collection, next.Name = fmt.Appendf(nil, "%04d", collectionIndex), fmt.Appendf(nil, "%04d", index)
		builder.Add(&next)
		expected = append(expected, next.Value)
	}
	clear(source.origin.Stored)
	info, object := builder.Finish()
	rows, err := readTable(info, object)
	if err != nil || len(rows) != len(expected) {
		t.Fatalf("seed %d: read %d rows with the error %v, expected %d", seed, len(rows), err, len(expected))
	}
	for index := range rows {
		if !bytes.Equal(rows[index].Value, expected[index]) {
			t.Fatalf("seed %d: row %d has the value %q, expected %q", seed, index, rows[index].Value, expected[index])
		}
	}
	blocks := append(source.blocks, other.blocks...)
	for _, encoded := range blocks {
		if bytes.Contains(object, encoded) {
			copiedShare += 1 / float64(len(blocks))
		}
	}
	return copiedShare
}

func TestRewriteCopiesOnlyUnchangedBlocks(t *testing.T) {
	for version := Version3; version <= Version4; version++ {
		for seed := range uint64(30) {
			rewriteValues(t, version, seed, 1+int(seed))
		}
		if share := rewriteValues(t, version, 0, 200); share < 0.75 {
			t.Errorf("version %d: %.2f of the blocks were copied, expected at least 0.75", version, share)
		}
	}
}
