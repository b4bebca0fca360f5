package memtable_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// model maps "account collection name" to a revision. An account row has two empty names.
type model map[string]record.Position

func formatKey(key *row.Key) string {
	return fmt.Sprintf("%s %s %s", key.Account, key.Collection, key.Name)
}

// generateKey returns collections and names that differ within a summary's prefix, or only after it.
func generateKey(random *rand.Rand) row.Key {
	return row.Key{
		Account:    fmt.Append(nil, "account", random.IntN(1+random.IntN(60))),
		Collection: fmt.Append(nil, strings.Repeat("c", 1+15*random.IntN(2)), random.IntN(3)),
		Name:       fmt.Append(nil, strings.Repeat("k", 15*random.IntN(3)), random.IntN(40)),
	}
}

func (expected model) addWrite(m *memtable.Memtable, random *rand.Rand, position record.Position) {
	header := record.WriteHeader{Account: generateKey(random).Account, DeleteAccount: random.IntN(300) == 0}
	if header.DeleteAccount {
		maps.DeleteFunc(expected, func(key string, _ record.Position) bool {
			return strings.HasPrefix(key, string(header.Account)+" ")
		})
	} else {
		header.OperationCount = 1 + random.IntN(2)*random.IntN(2)*random.IntN(50)
	}
	encoded := record.AppendWriteHeader(nil, &header)
	expected[formatKey(&row.Key{Account: header.Account})] = position
	for range header.OperationCount {
		key := generateKey(random)
		key.Account = header.Account
		encoded = record.AppendOperation(encoded, &record.Operation{
			Collection: key.Collection, Key: key.Name, Delete: random.IntN(5) == 0,
		})
		expected[formatKey(&key)] = position
	}
	m.Add(record.NewEntry(position, record.EntryWrite, encoded), nil, header.OperationCount)
}

func (expected model) checkRows(t *testing.T, rows row.Iterator, keys []string) {
	t.Helper()
	var actual []string
	for next, _ := rows.Next(); next != nil; next, _ = rows.Next() {
		actual = append(actual, formatKey(&next.Key))
		if next.Revision != expected[formatKey(&next.Key)] {
			t.Fatalf("%s has revision %v, expected %v",
				formatKey(&next.Key), next.Revision, expected[formatKey(&next.Key)])
		}
	}
	if !slices.Equal(actual, keys) {
		t.Fatalf("got the rows %q, expected %q", actual, keys)
	}
}

// checkReads looks up key, and lists its collection in reverse.
func (expected model) checkReads(t *testing.T, m *memtable.Memtable, key row.Key) {
	t.Helper()
	account, isPresent := m.FindAccount(memtable.NewAccountKey(key.Account))
	if revision := expected[formatKey(&row.Key{Account: key.Account})]; account.Revision != revision {
		t.Fatalf("%s has revision %v, expected %v", key.Account, account.Revision, revision)
	}
	if !isPresent {
		return
	}
	var found row.Row
	account.FindRow(&key, &found)
	if found.Revision != expected[formatKey(&key)] {
		t.Fatalf("%s has revision %v, expected %v", formatKey(&key), found.Revision, expected[formatKey(&key)])
	}
	bounds := row.Range{Start: key, End: key}
	bounds.Start.Name, bounds.End.Name = nil, row.MaxName
	prefix := formatKey(&bounds.Start)
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(expected)), func(other string) bool {
		return !strings.HasPrefix(other, prefix)
	})
	slices.SortFunc(keys, func(a, b string) int { return strings.Compare(b, a) })
	expected.checkRows(t, account.IterateRows(&bounds, true, 10), keys)
}

func TestMemtableMatchesModel(t *testing.T) {
	const entryCount = 1500
	for seed := range uint64(6) {
		random, m, expected := rand.New(rand.NewPCG(seed, 1)), new(memtable.Memtable), model{}
		for position := (record.Position{Epoch: 1, Index: 100}); position.Index < entryCount; position.Index++ {
			if seed%2 == 0 && random.IntN(400) == 0 {
				position.Epoch++
				m.Add(record.NewEntry(position, record.EntryStart, nil), nil, 0)
				continue
			}
			expected.addWrite(m, random, position)
			if random.IntN(20) == 0 {
				m.Index()
				expected.checkReads(t, m, generateKey(random))
			}
		}
		m.Index()
		snapshot := m.Snapshot()
		for index := range uint64(100) {
			model{}.addWrite(m, random, record.Position{Epoch: 100, Index: entryCount + index})
		}
		expected.checkRows(t, snapshot.Sort().Iterate(&row.Everything, true), slices.Sorted(maps.Keys(expected)))
	}
}

func TestAllocatedEntriesAreDisjointAndAccounted(t *testing.T) {
	var m memtable.Memtable
	var entries []record.Entry
	random, totalBytes, slabEntryCount := rand.New(rand.NewPCG(1, 1)), 0, 0
	for index := range uint64(3000) {
		entry := record.NewEntry(record.Position{Index: index}, record.EntryStart,
			bytes.Repeat([]byte{byte(index)}, random.IntN(1+random.IntN(8000))))
		if buffer := m.Allocate(len(entry)); buffer != nil {
			entry, slabEntryCount = append(buffer, entry...), slabEntryCount+1
			if cap(entry) != len(entry) {
				t.Fatalf("entry %d has the capacity %d, expected %d", index, cap(entry), len(entry))
			}
		}
		m.Add(entry, nil, 0)
		entries, totalBytes = append(entries, entry), totalBytes+len(entry)
	}
	for index, entry := range entries {
		body := entry[record.EntryHeaderBytes:]
		if entry.Position().Index != uint64(index) || bytes.Count(body, []byte{byte(index)}) != len(body) {
			t.Fatalf("entry %d was overwritten", index)
		}
	}
	if slabEntryCount < len(entries)*3/4 || m.SizeBytes() < int64(totalBytes) || m.SizeBytes() > int64(totalBytes)*5/4 {
		t.Errorf("%d entries are in slabs, and %d bytes are accounted for %d",
			slabEntryCount, m.SizeBytes(), totalBytes)
	}
}
