package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

func buildTable(id ID, accountCount, blockBytes int, generateValue func() []byte) (*Info, []byte) {
	builder := NewBuilder(id, blockBytes, 0)
	for index := range accountCount {
		next := row.Row{Key: row.Key{Account: fmt.Appendf(nil, "account-%05d", index)}, Revision: record.Position{Epoch: 1, Index: uint64(index + 1)}}
		builder.Add(&next)
		next.Collection, next.Name, next.Value = []byte("posts"), []byte("key"), generateValue()
		builder.Add(&next)
	}
	return builder.Finish()
}

func buildSmallTable() (*Info, []byte) {
	return buildTable(ID{1, 2, 3}, 20, 400, func() []byte { return bytes.Repeat([]byte("value"), 10) })
}

// readTable decodes all of a table.
func readTable(info *Info, object []byte) error {
	metadata, err := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
	for index := 0; err == nil && index < metadata.BlockCount(); index++ {
		location := metadata.GetLocation(index)
		stored := object[location.Offset:location.End()]
		if err = VerifyBlock(info.ID, location, stored); err == nil {
			_, err = DecodeBlock(location, stored, new([]byte))
		}
	}
	return err
}

func TestDetectsEveryChangedByte(t *testing.T) {
	info, object := buildSmallTable()
	if err := readTable(info, object); err != nil {
		t.Fatal(err)
	}
	for offset := range len(object) - footerBytes {
		object[offset] ^= 0x10
		if readTable(info, object) == nil {
			t.Errorf("a change at offset %d was not detected", offset)
		}
		object[offset] ^= 0x10
	}
	if info.ID.Number++; readTable(info, object) == nil {
		t.Error("the content of another table was accepted")
	}
}

func TestFilterRejectsAbsentKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	hashes := make([]uint64, 10_000)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	f, passedCount := buildFilter(hashes), 0
	for _, hash := range hashes {
		if !f.mayContain(hash) {
			t.Fatalf("the filter lacks %x", hash)
		}
		for range 10 {
			if f.mayContain(random.Uint64()) {
				passedCount++
			}
		}
	}
	if passedCount > 200 {
		t.Errorf("%d of 100,000 absent keys passed, expected about 130", passedCount)
	}
}

func TestCompressesWhatSavesSpace(t *testing.T) {
	random, count := rand.NewChaCha8([32]byte{}), 0
	generateRandom := func() []byte {
		value := make([]byte, 1000)
		_, _ = random.Read(value)
		return value
	}
	repeated := generateRandom()
	for name, test := range map[string]struct {
		generateValue func() []byte
		maxBytes      int64
	}{
		"random":          {generateRandom, 1060},
		"repeated random": {func() []byte { return repeated }, 100},
		"text after random": {func() []byte {
			if count++; count > 500 {
				return bytes.Repeat([]byte("text "), 200)
			}
			return generateRandom()
		}, 580},
	} {
		if info, _ := buildTable(ID{}, 1000, 32<<10, test.generateValue); info.SizeBytes() > 1000*test.maxBytes {
			t.Errorf("%s values take %d bytes each, expected at most %d", name, info.SizeBytes()/1000, test.maxBytes)
		}
	}
}

func drainRows(rows row.Iterator) {
	for next, _ := rows.Next(); next != nil; next, _ = rows.Next() {
	}
}

// FuzzMetadata computes valid checksums, so that it reaches the decoders behind them.
func FuzzMetadata(f *testing.F) {
	info, object := buildSmallTable()
	payload, _ := metadataFormat.Open(object[info.DataBytes:][:info.MetadataBytes])
	f.Add(payload, info.DataBytes)
	f.Fuzz(func(_ *testing.T, payload []byte, dataBytes int64) {
		info := &Info{DataBytes: dataBytes, MetadataChecksum: ID{}.computeChecksum(dataBytes, payload)}
		metadata, err := ParseMetadata(info, metadataFormat.End(append(metadataFormat.Begin(nil), payload...), 0))
		if err != nil {
			return
		}
		key := &row.Key{Account: []byte("account-00017"), Collection: []byte("posts")}
		metadata.FindAccount(key.Account, new(row.Row))
		metadata.FindBlock(key, key.Hash())
		drainRows(metadata.IterateAccounts(&row.Range{Start: *key, End: row.Everything.End}))
		drainRows(IterateRows(0, metadata.BlockCount(), &row.Everything, true, func(blockIndex int) (Block, error) {
			metadata.GetLocation(blockIndex)
			return Block{}, nil
		}))
	})
}

func FuzzBlock(f *testing.F) {
	for _, blockBytes := range []int{100, 400} {
		info, object := buildTable(ID{}, 20, blockBytes, func() []byte { return []byte("value value value") })
		metadata, _ := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		f.Add(object[:metadata.GetLocation(0).End()-4])
	}
	f.Fuzz(func(_ *testing.T, content []byte) {
		stored := codec.AppendUint32(bytes.Clone(content), ID{}.computeChecksum(0, content))
		if len(stored) < blockTrailerBytes {
			return
		}
		if block, err := DecodeBlock(BlockLocation{StoredBytes: len(stored)}, stored, new([]byte)); err == nil {
			block.FindRow(&row.Key{Account: []byte("account-00001")}, new(row.Row))
			drainRows(IterateRows(0, 1, &row.Everything, false, func(int) (Block, error) { return block, nil }))
		}
	})
}

func TestOffsetArraySearchFindsEveryIndex(t *testing.T) {
	for count := range 150 {
		array := offsetArray{offsets: make([]byte, 4*count)}
		for expected := range count + 1 {
			for _, start := range []int{0, expected / 2, expected} {
				if actual := array.search(start, func(index int) bool { return index >= expected }); actual != expected {
					t.Fatalf("from %d of %d elements: got %d, expected %d", start, count, actual, expected)
				}
			}
		}
	}
}
