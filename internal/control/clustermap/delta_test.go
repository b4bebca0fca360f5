package clustermap

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// generateNextMap adds, removes and changes members, and changes changeCount shards. The result
// is decoded, as every map that a node holds is.
func generateNextMap(tb testing.TB, base *Map, seed uint64, changeCount int) *Map {
	random, other := rand.New(rand.NewPCG(seed, 1)), generateMap(seed+1000, 1, len(base.Shards))
	next := base.Clone()
	next.Version++
	next.Members = slices.Insert(next.Members, random.IntN(len(next.Members)), other.Members[0])
	next.Members[random.IntN(len(next.Members))].State = Dead
	if seed%2 == 1 {
		index := random.IntN(len(next.Members))
		next.Members = slices.Delete(next.Members, index, index+1)
		next.LossReports = other.LossReports
		next.Target = other.Target
	}
	next.IndexMembers()
	for range changeCount {
		next.Shards[random.IntN(len(next.Shards))] = base.Shards[random.IntN(len(base.Shards))]
	}
	decoded, err := Decode(Encode(next))
	if err != nil {
		tb.Fatal(err)
	}
	return decoded
}

func TestChainOfDeltasGivesStoredMap(t *testing.T) {
	for seed := range uint64(20) {
		expected := generateMap(seed, int(1+seed*10), int(1+seed*20))
		actual := expected
		for step := range 10 {
			next := generateNextMap(t, expected, 10*seed+uint64(step), step)
			var err error
			actual, err = ApplyDelta(actual, EncodeDelta(expected, next))
			if err != nil || !reflect.DeepEqual(actual, next) {
				t.Fatalf("seed %d, step %d: got %+v, %v; expected %+v", seed, step, actual, err, next)
			}
			expected = next
		}
	}
}

// visitFields calls visit with each exported number, string and bool that value contains.
func visitFields(value reflect.Value, visit func(reflect.Value)) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for index := range value.NumField() {
			visitFields(value.Field(index), visit)
		}
	case kind == reflect.Slice, kind == reflect.Array:
		for index := range value.Len() {
			visitFields(value.Index(index), visit)
		}
	default:
		visit(value)
	}
}

func TestDigestCoversEveryField(t *testing.T) {
	m := generateMap(1, 4, 300)
	seen := map[uint64]bool{m.computeDigest(): true}
	visitFields(reflect.ValueOf(m).Elem(), func(field reflect.Value) {
		switch {
		case field.CanUint():
			field.SetUint(field.Uint() + 1)
		case field.CanInt():
			field.SetInt(field.Int() + 1)
		case field.Kind() == reflect.Bool:
			field.SetBool(!field.Bool())
		default:
			field.SetString(field.String() + "x")
		}
		digest := m.computeDigest()
		if seen[digest] {
			t.Fatalf("change %d, of a %v, left the digest unchanged", len(seen), field.Type())
		}
		seen[digest] = true
	})
}

func TestDeltaRejectsDifferentBase(t *testing.T) {
	base := generateMap(1, 6, 8)
	delta := EncodeDelta(base, generateNextMap(t, base, 2, 0))
	base.Shards[3].DurableEpoch++
	if _, err := ApplyDelta(base, delta); !errors.Is(err, errDigestMismatch) {
		t.Errorf("the error is %v, expected %v", err, errDigestMismatch)
	}
}

func TestDeltaSizeDoesNotDependOnMapSize(t *testing.T) {
	base := generateMap(1, 600, 4096)
	if size := len(EncodeDelta(base, generateNextMap(t, base, 2, 5))); size > 600 {
		t.Errorf("the delta of 2 members and 5 shards has %d bytes, expected at most 600", size)
	}
}

// FuzzApplyDelta mutates the body, because a mutation of the encoded form only fails the checksum.
func FuzzApplyDelta(f *testing.F) {
	base := generateMap(1, 3, 3)
	for seed := range uint64(4) {
		d, _ := decompressBody(deltaFormat, EncodeDelta(base, generateNextMap(f, base, seed, 2)))
		f.Add(d.ReadRest())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		first, _, err := decodeDeltaBody(base, &decoder{Decoder: codec.NewDecoder(body), version: deltaFormat.Version})
		if !reflect.DeepEqual(base, generateMap(1, 3, 3)) {
			t.Fatal("the base was changed")
		}
		if err != nil {
			return
		}
		if second, err := ApplyDelta(base, EncodeDelta(base, first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("got %+v, %v; expected %+v", second, err, first)
		}
	})
}

// BenchmarkSpread times what an event loop does for a version that changes a tenth of the shards.
func BenchmarkSpread(b *testing.B) {
	base := generateMap(1, 60, 4096)
	next := generateNextMap(b, base, 2, 410)
	whole, delta := Encode(next), EncodeDelta(base, next)
	for name, run := range map[string]func(){
		"Encode": func() { Encode(next) }, "Decode": func() { _, _ = Decode(whole) },
		"EncodeDelta": func() { EncodeDelta(base, next) }, "ApplyDelta": func() { _, _ = ApplyDelta(base, delta) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
