package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

const minTableCount = 32

// newRun returns the tables of the numbers [start, end), of which consecutive ones share accounts.
func newRun(start, end int) (run Run) {
	newKey := func(index int) row.Key {
		return row.Key{Account: fmt.Appendf(nil, "did:plc:%06d", index/3), Name: fmt.Appendf(nil, "%06d", index)}
	}
	for number := start; number < end; number++ {
		run = append(run, &table.Info{
			ID: table.ID{Number: uint64(number)}, First: newKey(4 * number), Last: newKey(4*number + 1),
			DataBytes: int64(number), MetadataBytes: 1,
		})
	}
	return run
}

// listedShard commits versions of a manifest as an owner does.
type listedShard struct {
	tb      testing.TB
	client  bucket.Client
	current *Manifest
	// storedBytes is the size of the last commit's objects.
	storedBytes int
}

func newListedShard(tb testing.TB) *listedShard {
	client := bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}, MaxAttempts: 1}
	s := &listedShard{tb: tb, client: client, current: &Manifest{}}
	s.commit(func(next *Manifest) { next.Runs = []Run{newRun(0, 2), newRun(100, 200), newRun(1000, 2000)} })
	return s
}

func (s *listedShard) requireSuccess(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatal(err)
	}
}

// commit also deletes what the new version has dropped, and returns that.
func (s *listedShard) commit(edit func(next *Manifest)) []table.ID {
	s.tb.Helper()
	ctx, next := s.tb.Context(), *s.current
	next.Sequence, s.storedBytes = next.Sequence+1, 0
	edit(&next)
	if next.ReviewTableList(minTableCount) {
		list, data, err := next.BuildTableList(table.ID{Number: table.FirstListNumber + next.Sequence}, minTableCount)
		s.requireSuccess(err)
		s.requireSuccess(s.client.Create(ctx, list.ID.ObjectKey(), data))
		next.List, s.storedBytes = list, len(data)
	}
	data, err := next.EncodeValidated(
		Change{Previous: s.current, Inputs: s.current.ListCurrentTables(), Outputs: next.ListCurrentTables()})
	s.requireSuccess(err)
	next.ETag, err = s.client.Swap(ctx, GetObjectKey(0), data, s.current.ETag)
	s.requireSuccess(err)
	dropped := next.ListDropped(s.current)
	for _, id := range dropped {
		s.requireSuccess(s.client.Delete(ctx, []string{id.ObjectKey()}))
	}
	s.current, s.storedBytes = &next, s.storedBytes+len(data)
	return dropped
}

func TestCommitsRepeatNoListedTable(t *testing.T) {
	s := newListedShard(t)
	list, wholeBytes := s.current.List, len(s.current.Encode())
	s.commit(func(next *Manifest) { next.ReplaceRuns(0, 0, []Run{newRun(10, 12)}) })
	if list == nil || s.current.List != list || s.storedBytes > wholeBytes/100 {
		t.Errorf("a checkpoint has stored %d of the manifest's %d bytes", s.storedBytes, wholeBytes)
	}
	s.requireSuccess(s.client.Delete(t.Context(), []string{list.ID.ObjectKey()}))
	header, headerErr := LoadHeader(t.Context(), s.client, 0)
	reloaded, err := Reload(t.Context(), s.client, 0, s.current)
	s.requireSuccess(errors.Join(headerErr, err))
	if header.Sequence != 2 || len(header.Runs) > 0 || !bytes.Equal(reloaded.Encode(), s.current.Encode()) {
		t.Errorf("without the list's object, the header is %+v, and Reload may have returned another manifest", header)
	}
}

func TestRandomCommitsLoadWholeAndDropWhatHasGone(t *testing.T) {
	for seed := range uint64(10) {
		s, random, nextNumber := newListedShard(t), rand.New(rand.NewPCG(seed, 0)), 2000
		createRun := func() Run {
			start := nextNumber
			nextNumber += 1 + random.IntN(minTableCount)
			return newRun(start, nextNumber)
		}
		for range 40 {
			previous := s.current.CollectTableIDs()
			dropped := s.commit(func(next *Manifest) {
				switch run := next.Runs[random.IntN(len(next.Runs))]; {
				case len(next.Merges) > 0 && random.IntN(3) == 0:
					next.FinishMerge(next.Merges[0])
				case len(next.Merges) > 0:
					next.SetMerge(Merge{End: 1, Output: next.Merges[0].Output.Extend(Output{Main: createRun()})})
				case random.IntN(3) == 0:
					next.SetMerge(Merge{End: 1, Output: Output{Main: createRun()}})
				case random.IntN(2) == 0:
					replaced := run[random.IntN(len(run))]
					replacement := *replaced
					replacement.ID, replacement.RunMemo = createRun()[0].ID, nil
					next.ReplaceTables(Replacements{replaced.ID: {&replacement}})
				default:
					next.ReplaceRuns(0, 0, []Run{createRun()})
				}
			})
			loaded, err := Load(t.Context(), s.client, 0)
			s.requireSuccess(err)
			inline, err := Decode(0, bucket.Object{Data: s.current.Encode()})
			s.requireSuccess(err)
			if !bytes.Equal(loaded.Encode(), inline.Encode()) || s.current.ComputeTotals() != inline.ComputeTotals() {
				t.Fatalf("seed %d: version %d differs from what was committed", seed, loaded.Sequence)
			}
			for id := range loaded.CollectTableIDs() {
				delete(previous, id)
			}
			isKept := func(id table.ID) bool { return !previous[id] }
			if len(dropped) != len(previous) || slices.ContainsFunc(dropped, isKept) {
				t.Fatalf("seed %d: version %d has dropped %v, expected %v", seed, loaded.Sequence, dropped, previous)
			}
		}
	}
}

func TestMemoizedRunFindsSameTables(t *testing.T) {
	plain := newRun(5, 60)
	plain[0].First, plain[0].Last = row.Key{}, row.Key{Name: []byte("request")}
	memoized := plain.memoize()
	keys := []row.Key{{}, {Name: []byte("z")}}
	for _, account := range []string{"a", "did:", "z"} {
		keys = append(keys, row.Key{Account: []byte(account)})
	}
	for _, info := range newRun(0, 70) {
		keys = append(keys, info.First, info.Last, info.GetRange().End, row.Key{Account: info.Last.Account})
	}
	for _, key := range keys {
		actual, expected := memoized.search(&key), plain.search(&key)
		if actual != expected || memoized.getMemo() == nil {
			t.Errorf("the table of %s is %d, expected %d", key.Account, actual, expected)
		}
	}
}

func TestListThatWouldRestoreReplacedTableIsInvalid(t *testing.T) {
	s := newListedShard(t)
	for name, edit := range map[string]func(next *Manifest){
		"begin no run": func(next *Manifest) { next.ReplaceTables(Replacements{{Number: 150}: nil}) },
		"named twice":  func(next *Manifest) { next.ReplaceRuns(0, 0, []Run{newRun(150, 151)}) },
	} {
		next, tables := *s.current, s.current.ListCurrentTables()
		next.Sequence++
		edit(&next)
		_, err := next.EncodeValidated(Change{s.current, tables, tables})
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: the error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestLoadFollowsReplacedListAndNamesDamagedOne(t *testing.T) {
	s, ctx := newListedShard(t), t.Context()
	outdated, err := s.client.Get(ctx, GetObjectKey(0), bucket.Range{})
	s.requireSuccess(err)
	oldList, err := s.client.Get(ctx, s.current.List.ID.ObjectKey(), bucket.Range{})
	s.requireSuccess(err)
	s.commit(func(next *Manifest) { next.ReplaceTables(Replacements{{Number: 150}: nil}) })
	if loaded, err := LoadFrom(ctx, s.client, 0, outdated, nil); err != nil || loaded.Sequence != 2 {
		t.Errorf("LoadFrom returned %+v and %v, expected version 2", loaded, err)
	}

	key := s.current.List.ID.ObjectKey()
	for _, content := range [][]byte{nil, {}, oldList.Data} {
		s.requireSuccess(s.client.Delete(ctx, []string{key}))
		if content != nil {
			s.requireSuccess(s.client.Create(ctx, key, content))
		}
		if _, err := Load(ctx, s.client, 0); !record.IsCorruption(err) || !strings.Contains(err.Error(), key) {
			t.Errorf("with a list of %d bytes the error is %v, expected one that names %s", len(content), err, key)
		}
	}
}

// FuzzDecodeStored computes valid checksums, so that it reaches the decoders behind them.
func FuzzDecodeStored(f *testing.F) {
	getPayload := func(runs ...Run) []byte {
		payload, _, _ := format.OpenAnyVersion((&Manifest{Runs: runs}).Encode())
		return payload
	}
	f.Add(getPayload(slices.Concat(newRun(1, 2), newRun(5, 6))), getPayload(newRun(1, 4)))
	f.Fuzz(func(t *testing.T, rootPayload, listPayload []byte) {
		wrap := func(payload []byte) []byte { return format.End(append([]byte(format.Magic+"\x02"), payload...), 0) }
		id := table.ID{Number: table.FirstListNumber}
		reference, list := encodeList(id, wrap(listPayload))
		root := bucket.Object{Data: encodeRoot(reference, wrap(rootPayload))}
		getList := func(string) (bucket.Object, error) { return bucket.Object{Data: list}, nil }
		m, err := DecodeStored(0, root, nil, getList)
		if err != nil {
			return
		}
		if _, err := Decode(0, bucket.Object{Data: m.Encode()}); err != nil {
			t.Errorf("%+v cannot be decoded again: %v", m, err)
		}
	})
}

// The golden buckets have no shard that is large enough for a list.
func TestStoredRootAndListStillDecode(t *testing.T) {
	root, rootErr := os.ReadFile("testdata/root")
	list, listErr := os.ReadFile("testdata/list")
	getList := func(string) (bucket.Object, error) { return bucket.Object{Data: list}, nil }
	actual, err := DecodeStored(0, bucket.Object{Data: root}, nil, getList)
	expected := &Manifest{Sequence: 1, ClusterID: "golden", Runs: []Run{newRun(1, 2), newRun(10, 15)}}
	if err := errors.Join(rootErr, listErr, err); err != nil || !bytes.Equal(actual.Encode(), expected.Encode()) {
		t.Errorf("DecodeStored returned %+v and %v, expected %+v", actual, err, expected)
	}
}

// BenchmarkCommit times what a checkpoint's commit computes for a shard of 7,350 tables, and reports what it stores.
func BenchmarkCommit(b *testing.B) {
	for name, minListedCount := range map[string]int{"listed": 256, "inline": math.MaxInt} {
		b.Run(name, func(b *testing.B) {
			previous := &Manifest{Runs: []Run{newRun(100, 200), newRun(1000, 2750), newRun(10_000, 15_500)}}
			if previous.ReviewTableList(minListedCount) {
				previous.List, _, _ = previous.BuildTableList(table.ID{Number: table.FirstListNumber}, minListedCount)
			}
			for b.Loop() {
				next, added := *previous, newRun(1, 2)
				next.Sequence++
				next.ReplaceRuns(0, 0, []Run{added})
				next.ReviewTableList(minListedCount)
				data, err := next.EncodeValidated(Change{Previous: previous, Outputs: added})
				if err != nil || len(next.ListDropped(previous)) > 0 || next.ComputeTotals().TableCount != 7351 {
					b.Fatal("the commit is wrong", err)
				}
				b.ReportMetric(float64(len(data)), "stored-B")
			}
		})
	}
}
