package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// drawSimilarName returns names that differ around the limits of a prefix, also only in their length or a zero byte.
func drawSimilarName(random *rand.Rand, commonLength int) []byte {
	name := []byte(strings.Repeat("c", commonLength))
	for range 1 + random.IntN(4) {
		name = append(name, []string{"\x00", "a", "z", "aaaaaaa", "\x00\x00\x00\x00"}[random.IntN(5)]...)
	}
	return name
}

func TestPrefixSearchesAgreeWithComparisons(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		commonLength := random.IntN(maxCommonBytes + prefixBytes)
		builder := newTestBuilder(100+random.IntN(4000), Version3)
		var names [][]byte
		for range 1 + random.IntN(100) {
			names = append(names, drawSimilarName(random, commonLength))
		}
		slices.SortFunc(names, bytes.Compare)
		names = slices.CompactFunc(names, bytes.Equal)
		for index := range random.IntN(40) {
			builder.Add(&row.Row{Key: row.Key{Name: append(make([]byte, 15), byte(index))}, Value: make([]byte, 6)})
		}
		for index, name := range names {
			builder.Add(&row.Row{Key: row.Key{Account: name}, Revision: record.Position{Index: uint64(index)}})
			for number := range random.IntN(4) {
				key := row.Key{Account: name, Collection: []byte("c"), Name: []byte{'a' + byte(number)}}
				builder.Add(&row.Row{Key: key})
			}
		}
		metadata := parseTestMetadata(builder.Finish())
		for range 200 {
			name := drawSimilarName(random, commonLength)
			if random.IntN(4) == 0 {
				name = name[:random.IntN(len(name))]
			}
			checkSearches(t, metadata, names, &row.Key{Account: name, Collection: []byte("c"), Name: []byte("b")})
		}
	}
}

func checkSearches(t *testing.T, metadata *Metadata, names [][]byte, key *row.Key) {
	t.Helper()
	var account row.Row
	index, isPresent := slices.BinarySearchFunc(names, key.Account, bytes.Compare)
	if isFound := metadata.FindAccount(key.Account, &account); isFound != isPresent ||
		isFound && account.Revision.Index != uint64(index) {
		t.Fatalf("FindAccount(%q) = %v with revision %v, expected %v with index %d",
			key.Account, isFound, account.Revision, isPresent, index)
	}
	for _, p := range metadata.partitions {
		expected := sort.Search(p.Count(), func(index int) bool { return new(p.GetLastKey(index)).Compare(key) >= 0 })
		if actual := p.Search(key); actual != expected {
			t.Fatalf("Search(%q) = %d, expected %d", *key, actual, expected)
		}
		var fast, slow Account
		if p.directory.findFromRestart(key.Account, &slow) &&
			(!p.FindAccount(key.Account, &fast) || fast.IsConfined != slow.IsConfined) {
			t.Fatalf("FindAccount(%q) returned %+v, expected %+v", key.Account, fast, slow)
		}
	}
}
