package table

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// forEachVersion calls test for each format version that a Builder writes.
func forEachVersion(t *testing.T, test func(t *testing.T, version int)) {
	for version := Version2; version <= Version4; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, version) })
	}
}

func newTestBuilder(blockBytes, version int) *Builder {
	builder := NewBuilder(ID{1, 2, 3}, blockBytes, 0)
	builder.SetVersion(version)
	return builder
}

func buildTable(builder *Builder, accountCount int, generateValue func() []byte) (*Info, []byte) {
	for index := range accountCount {
		next := row.Row{
			Key:      row.Key{Account: fmt.Appendf(nil, "account-%05d", index)},
			Revision: record.Position{Epoch: 1, Index: uint64(index + 1)},
		}
		builder.Add(&next)
		next.Collection, next.Name, next.Value = []byte("posts"), []byte("key"), generateValue()
		builder.Add(&next)
	}
	return builder.Finish()
}

func buildSmallTable(version int, word string) (*Info, []byte) {
	return buildTable(newTestBuilder(1200, version), 40, func() []byte { return bytes.Repeat([]byte(word), 10) })
}

// readTable decodes all of a table.
func readTable(info *Info, object []byte) (rows []row.Row, _ error) {
	metadata, err := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
	var block Block
	for index := 0; err == nil && index < metadata.BlockCount(); index++ {
		entry := metadata.GetEntry(index)
		stored := object[entry.Offset:entry.End()]
		err = cmp.Or(VerifyBlock(info, entry.Location, stored), block.Decode(&entry, stored))
		if err == nil {
			rows, err = appendRows(rows, info, object, &block)
		}
	}
	return rows, err
}

func appendRows(rows []row.Row, info *Info, object []byte, block *Block) ([]row.Row, error) {
	var values ValueBlock
	for index := range block.SearchRange(&row.Everything).End {
		var next row.Row
		block.ReadRow(index, &next)
		if pointer := block.LocateValue(index); !pointer.IsZero() {
			stored := object[pointer.Block.Offset:pointer.Block.End()]
			err := cmp.Or(VerifyBlock(info, pointer.Block, stored), values.Decode(pointer.Block, stored))
			if err != nil {
				return nil, err
			}
			next.Value = values.GetValue(&pointer)
		}
		if foundIndex, isFound := block.FindRow(&next.Key); !isFound || foundIndex != index {
			return nil, fmt.Errorf("the search for row %d returned %d, %t", index, foundIndex, isFound)
		}
		next.Key, next.Value = next.Clone(), bytes.Clone(next.Value)
		rows = append(rows, next)
	}
	return rows, nil
}

func TestRowsSurviveEncoding(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version int) {
		for seed := range uint64(130) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawName := func(count int) []byte {
				return bytes.Repeat(fmt.Append(nil, random.IntN(count)), 1+int(seed%7))
			}
			expected := make([]row.Row, 1+random.IntN(800))
			for index := range expected {
				next := &expected[index]
				next.Key = row.Key{Account: drawName(1 + int(seed%12)), Collection: drawName(3), Name: drawName(1000)}
				// The seeds cover every width of a column.
				next.Revision = record.Position{
					Epoch: record.Epoch(random.Uint32() >> (seed % 33)), Index: random.Uint64() >> (seed % 65),
				}
				next.IsTombstone = random.IntN(4) == 0
				if !next.IsTombstone {
					next.Value = bytes.Repeat(drawName(1000), random.IntN(4)*random.IntN(30))
				}
			}
			row.SortVersions(expected)
			expected = slices.CompactFunc(expected, func(a, b row.Row) bool { return a.Compare(&b.Key) == 0 })
			builder := newTestBuilder(1<<random.IntN(17), version)
			for index, next := range expected {
				if index == 0 || !bytes.Equal(next.Account, expected[index-1].Account) {
					builder.Add(&row.Row{Key: row.Key{Account: next.Account}})
				}
				builder.Add(&next)
			}
			actual, err := readTable(builder.Finish())
			if err != nil || fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("seed %d: %d rows were read with the error %v, and differ from the %d written",
					seed, len(actual), err, len(expected))
			}
			builder.Release()
		}
	})
}

func TestDetectsEveryChangedByte(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version int) {
		info, object := buildSmallTable(version, "value")
		if _, err := readTable(info, object); err != nil {
			t.Fatal(err)
		}
		for offset := range len(object) - footerBytes {
			object[offset] ^= 0x10
			if _, err := readTable(info, object); err == nil {
				t.Errorf("a change at offset %d was not detected", offset)
			}
			object[offset] ^= 0x10
		}
		info.ID.Number++
		if _, err := readTable(info, object); err == nil {
			t.Error("the content of another table was accepted")
		}
	})
}

func parseTestMetadata(info *Info, object []byte) *Metadata {
	return mustSucceed(ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes]))
}

func TestDetectsBlockOfTableWithSameID(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version int) {
		info, object := buildSmallTable(version, "value")
		duplicateInfo, duplicate := buildSmallTable(version, "other")
		if duplicateInfo.DataBytes != info.DataBytes {
			t.Fatal("the tables differ in layout, so the test proves nothing")
		}
		values := parseTestMetadata(info, object).GetEntry(0).Values
		copy(object, duplicate[:cmp.Or(values.End(), info.DataBytes)])
		_, err := readTable(info, object)
		if err == nil || !strings.Contains(err.Error(), "belongs to another table") {
			t.Errorf("a block of another cluster's table gave %v", err)
		}
		if version >= Version3 && VerifyValues(values, object[:values.End()]) == nil {
			t.Error("the values of another cluster's table were accepted")
		}
	})
}

func TestPartitionSizeIsBounded(t *testing.T) {
	const blockBytes = 32 << 10
	for variant := range 6 {
		hasRecords, builder := variant%2 == 0, newTestBuilder(blockBytes, Version2+variant/2)
		for index := range 50_000 {
			next := row.Row{Key: row.Key{Account: fmt.Appendf(nil, "account-%05d", index)}}
			builder.Add(&next)
			if hasRecords || index == 0 {
				builder.Add(&row.Row{
					Key:   row.Key{Account: next.Account, Collection: []byte("posts"), Name: []byte("key")},
					Value: make([]byte, 200),
				})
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
	const defaultBlockBytes = 32 << 10
	t.Run("version 2", func(t *testing.T) { checkCompression(t, defaultBlockBytes, Version2, 100) })
	// Each value block of 8 KiB stores the repeated value once.
	t.Run("version 3", func(t *testing.T) { checkCompression(t, defaultBlockBytes, Version3, 145) })
	// A packed block takes a header for each 62 bytes of a repetition.
	t.Run("packed", func(t *testing.T) { checkCompression(t, defaultBlockBytes, Version4, 145+145/8) })
	t.Run("version 3 with value blocks of 32 KiB", func(t *testing.T) {
		checkCompression(t, defaultBlockBytes*valueBlockDivisor, Version3, 100)
	})
}

func checkCompression(t *testing.T, blockBytes int, version int, maxRepeatedBytes int64) {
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
		"repeated random": {func() []byte { return repeated }, maxRepeatedBytes},
		"text after random": {func() []byte {
			count++
			if count > 500 {
				return bytes.Repeat([]byte("text "), 200)
			}
			return generateRandom()
		}, 580},
	} {
		info, _ := buildTable(newTestBuilder(blockBytes, version), 1000, test.generateValue)
		if info.SizeBytes() > 1000*test.maxBytes {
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
	for variant := range uint8(3) {
		info, object := buildSmallTable(Version2+int(variant%3), "value")
		whole := Location{StoredBytes: len(object)}
		f.Add(variant, mustSucceed(info.getRootFormat().Open(whole.Slice(object, info.GetRootLocation()))))
		f.Add(variant, whole.Slice(object, parseTestMetadata(info, object).root.GetLocation(0)))
	}
	f.Fuzz(func(_ *testing.T, variant uint8, payload []byte) {
		info, object := buildSmallTable(Version2+int(variant%3), "value")
		metadata := parseTestMetadata(info, object)
		whole := Location{StoredBytes: len(object)}
		format := info.getRootFormat()
		key, changed := &row.Key{Account: []byte("account-00001"), Collection: []byte("posts")}, *info
		changed.MetadataChecksum = info.ID.computeChecksum(info.GetRootLocation().Offset, payload)
		root, partition := new(Root), new(Partition)
		if root.Parse(&changed, format.End(append(format.Begin(nil), payload...), 0)) == nil {
			whole.Slice(object, root.GetLocation(root.FindPartition(key)))
		}
		stored := StoredPartition{info, Location{Checksum: info.ID.computeChecksum(0, payload)}, payload}
		stored.LacksKey(key.Hash())
		stored.LacksAccount(key.Account)
		if partition.Parse(info, Location{Checksum: info.ID.computeChecksum(0, payload)}, payload) != nil {
			return
		}
		var account Account
		partition.PrefetchAccount(key.Account)
		partition.PrefetchOffsets(partition.FindCandidates(key.Account))
		partition.PrefetchCandidates(partition.FindCandidates(key.Account))
		partition.FindAccount(key.Account, &account)
		account.FindSummary(key.Collection)
		partition.MayContain(key.Hash())
		partition.SearchRange(&row.Everything)
		drainRows(metadata.root.IterateAccounts(&row.Range{
			Start: *key, End: row.Everything.End,
		}, func(int) (*Partition, error) { return partition, nil }))
	})
}

// FuzzBlock decodes a block of rows or of keys instead of a table's first, and reads the values that it names.
func FuzzBlock(f *testing.F) {
	var infos []*Info
	var objects [][]byte
	for variant, blockBytes := range []int{100, 400, 400, 32 << 10, 32 << 10} {
		builder := newTestBuilder(blockBytes, Version2+variant/2)
		builder.Add(&row.Row{Key: row.Key{Account: []byte("a")}})
		builder.Add(&row.Row{
			Key: row.Key{Account: []byte("a"), Collection: bytes.Repeat([]byte("c"), 1+blockBytes/100)},
		})
		info, object := buildTable(builder, 20, func() []byte { return []byte("value value value") })
		infos, objects = append(infos, info), append(objects, object)
		entry := parseTestMetadata(info, object).GetEntry(0)
		f.Add(uint8(variant), object[entry.Offset:entry.End()])
	}
	f.Fuzz(func(_ *testing.T, variant uint8, stored []byte) {
		info, object := infos[int(variant)%len(infos)], objects[int(variant)%len(infos)]
		var block Block
		if len(stored) >= blockTrailerBytes &&
			block.Decode(new(parseTestMetadata(info, object).GetEntry(0)), stored) == nil {
			block.SearchRange(&row.Everything)
			_, _ = appendRows(nil, info, object, &block)
		}
	})
}

// A checkpoint of account deletions has partitions before it is known whether any block follows.
func TestTableOfOnlyAccountsHasSeveralPartitions(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version int) {
		const accountCount = 1000
		builder := newTestBuilder(1200, version)
		for index := range accountCount {
			builder.Add(&row.Row{
				Key: row.Key{Account: fmt.Appendf(nil, "%05d", index)}, Revision: record.Position{Epoch: 1, Index: 1},
			})
		}
		info, object := builder.Finish()
		metadata, err := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		if err != nil {
			t.Fatal(err)
		}
		accounts, count := metadata.IterateAccounts(&row.Everything), 0
		for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
			count++
		}
		if count != accountCount {
			t.Errorf("the table has %d accounts, expected %d", count, accountCount)
		}
	})
}
