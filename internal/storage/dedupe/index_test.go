package dedupe

import (
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestIndexMatchesMap(t *testing.T) {
	const scopeCount, lowCount = 2, 40
	type scopedKey struct {
		scope Scope
		key   Key
	}
	random, expected := rand.New(rand.NewPCG(1, 2)), map[scopedKey]Outcome{}
	var index Index
	for count := range uint64(50_000) {
		// Timestamps are dense and out of order, with a few far apart, and keys repeat.
		timeMs := 1000 + count/100 + random.Uint64N(3*windowMs)
		if count%100 == 0 {
			timeMs = random.Uint64N(20_000)
		}
		key := Key{timeMs << timestampShift, random.Uint64N(lowCount), random.Uint64N(2)}
		next := scopedKey{Scope(random.IntN(scopeCount)), key}
		expectedOutcome, isExpected := expected[next]
		outcome, isPresent := index.Find(next.scope, next.key)
		if isPresent != isExpected || outcome != expectedOutcome {
			t.Fatalf("request %d: got %v and %v, expected %v and %v",
				count, outcome, isPresent, expectedOutcome, isExpected)
		}
		expected[next] = newOutcome(record.Position{Epoch: 1, Index: count}, uint32(count), 0)
		index.Add(next.scope, &Request{next.key, expected[next]})
	}
	if expectedBytes := int64(len(expected)) * requestBytes; index.SizeBytes() != expectedBytes {
		t.Errorf("the index has %d bytes, expected %d", index.SizeBytes(), expectedBytes)
	}
	const horizonMs = 20 * windowMs
	index.Expire(horizonMs)
	for next := range expected {
		if _, isPresent := index.Find(next.scope, next.key); isPresent != (next.key.TimeMs() >= horizonMs) {
			t.Fatalf("timestamp %d: present is %v after expiring those before %d",
				next.key.TimeMs(), isPresent, horizonMs)
		}
	}
}
