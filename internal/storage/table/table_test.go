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
		if err = VerifyBlock(info, location, stored); err == nil {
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

func TestDetectsBlockOfTableWithSameID(t *testing.T) {
	info, object := buildSmallTable()
	twinInfo, twin := buildTable(info.ID, 20, 400, func() []byte { return bytes.Repeat([]byte("other"), 10) })
	metadata, _ := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
	twinMetadata, _ := ParseMetadata(twinInfo, twin[twinInfo.DataBytes:][:twinInfo.MetadataBytes])
	location := metadata.GetLocation(0)
	if twinMetadata.GetLocation(0).End() != location.End() {
		t.Fatal("the tables differ in layout, so the test proves nothing")
	}
	if VerifyBlock(info, location, twin[:location.End()]) == nil {
		t.Error("a block of another cluster's table was accepted")
	}
}

func TestPartitionSizeIsBounded(t *testing.T) {
	const blockBytes = 32 << 10
	for _, hasRecords := range []bool{true, false} {
		builder := NewBuilder(ID{}, blockBytes, 0)
		for index := range 50_000 {
			next := row.Row{Key: row.Key{Account: fmt.Appendf(nil, "account-%05d", index)}}
			if builder.Add(&next); hasRecords || index == 0 {
				builder.Add(&row.Row{Key: row.Key{Account: next.Account, Collection: []byte("posts"), Name: []byte("key")}, Value: make([]byte, 200)})
			}
		}
		info, object := builder.Finish()
		metadata, err := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		if err != nil {
			t.Fatal(err)
		}
		for index := range metadata.root.Count() {
			if sizeBytes := metadata.root.GetLocation(index).StoredBytes; sizeBytes > blockBytes*3/4 {
				t.Fatalf("partition %d has %d bytes", index, sizeBytes)
			}
		}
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
	metadata, _ := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
	whole := Location{StoredBytes: len(object)}
	rootPayload, _ := rootFormat.Open(whole.Slice(object, info.GetRootLocation()))
	f.Add(rootPayload)
	f.Add(whole.Slice(object, metadata.root.GetLocation(0)))
	f.Fuzz(func(_ *testing.T, payload []byte) {
		key, changed := &row.Key{Account: []byte("account-00001"), Collection: []byte("posts")}, *info
		changed.MetadataChecksum = info.ID.computeChecksum(info.GetRootLocation().Offset, payload)
		if root, err := ParseRoot(&changed, rootFormat.End(append(rootFormat.Begin(nil), payload...), 0)); err == nil {
			whole.Slice(object, root.GetLocation(root.FindPartition(key)))
		}
		partition, err := ParsePartition(info, Location{Checksum: info.ID.computeChecksum(0, payload)}, payload)
		if err != nil {
			return
		}
		var account Account
		partition.FindAccount(key.Account, &account)
		account.FindSummary(key.Collection)
		partition.MayContain(key.Hash())
		partition.SearchRange(&row.Everything)
		drainRows(metadata.root.IterateAccounts(&row.Range{Start: *key, End: row.Everything.End}, func(int) (*Partition, error) { return partition, nil }))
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
		if block, err := DecodeBlock(Location{StoredBytes: len(stored)}, stored, new([]byte)); err == nil {
			block.FindRow(&row.Key{Account: []byte("account-00001")}, new(row.Row))
			remaining := &block
			drainRows(IterateRows(&row.Everything, false, func() (next *Block, _ error) {
				next, remaining = remaining, nil
				return next, nil
			}))
		}
	})
}
