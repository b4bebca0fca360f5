package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// assertCount allows five standard deviations of a Poisson count.
func assertCount(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > 5*math.Sqrt(expected)+1 {
		t.Errorf("%s: count is %d, expected about %.0f", name, actual, expected)
	}
}

func TestZipfMatchesExactProbabilities(t *testing.T) {
	const accountCount, drawCount = 100_000, 400_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 2} {
		random, distribution := rand.New(rand.NewPCG(1, 2)), newZipf(accountCount, exponent)
		// Bin b holds the ranks from 2^b to 2^(b+1)-1.
		var counts [17]int
		var weights [17]float64
		var totalWeight float64
		for rank := 1.0; rank <= accountCount; rank++ {
			weights[math.Ilogb(rank)] += math.Pow(rank, -exponent)
			totalWeight += math.Pow(rank, -exponent)
		}
		for range drawCount {
			counts[math.Ilogb(float64(distribution.drawIndex(random)+1))]++
		}
		for bin, count := range counts {
			assertCount(t, "Zipf bin", count, drawCount*weights[bin]/totalWeight)
		}
	}
}

func TestScheduleFollowsRateSteps(t *testing.T) {
	config := Config{
		Rate: 10_000, Warmup: time.Second, Duration: 3 * time.Second,
		SpikeRate: 30_000, SpikeAt: time.Second, SpikeDuration: time.Second,
		HotAccountRate: 2000, ReadRatio: 2, ListRatio: 0.25,
	}
	arrivals := newSchedule(&config, rand.New(rand.NewPCG(1, 2)), 2)
	var counts [4][4]int
	for offset, kind, ok := arrivals.drawArrival(); ok; offset, kind, ok = arrivals.drawArrival() {
		counts[offset/time.Second][kind]++
	}
	for second, writeRate := range []float64{5000, 5000, 15_000, 5000} {
		assertCount(t, "writes", counts[second][kindWrite], writeRate)
		assertCount(t, "hot writes", counts[second][kindHotWrite], 1000)
		assertCount(t, "gets", counts[second][kindGet], 1.5*writeRate)
		assertCount(t, "lists", counts[second][kindList], 0.5*writeRate)
	}
}

func TestValuesAreIncompressible(t *testing.T) {
	const valueBytes = 1024
	block := make([]byte, 1000*valueBytes)
	for index := range 1000 {
		fillValue(block[index*valueBytes:][:valueBytes], "account", "key", uint64(index))
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		t.Fatal(err)
	}
	if compressed := encoder.EncodeAll(block, nil); len(compressed) < len(block)*995/1000 {
		t.Errorf("%d bytes of versions of one key compress to %d", len(block), len(compressed))
	}
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	for _, size := range []int{1, 7, 8, 15, 16, 17, 250} {
		value := make([]byte, size)
		fillValue(value, "account", "key", 42)
		version, isValid := parseValue(value, "account", "key")
		if !isValid || size >= minVersionedValueBytes && version != 42 {
			t.Errorf("size %d: version is %d, valid is %t", size, version, isValid)
		}
		if _, isValid := parseValue(value, "account", "other"); isValid {
			t.Errorf("size %d: the value is valid for another key", size)
		}
		for index := range value {
			damaged := slices.Clone(value)
			damaged[index] ^= 1
			if _, isValid := parseValue(damaged, "account", "key"); isValid {
				t.Errorf("size %d: damage at byte %d was not detected", size, index)
			}
		}
	}
}

func TestCheckList(t *testing.T) {
	shape := Shape{ValueBytes: 32}
	var records []client.Record
	var expected expectation
	for version := uint64(3); version > 0; version-- {
		e := newExpectation(shape, Receipt{Write{Version: version}, record.Position{Epoch: 1, Index: version}})
		value := make([]byte, shape.ValueBytes)
		fillValue(value, e.account, e.key, version)
		records = append(records, client.Record{
			Key: e.key, Revision: client.Revision(e.Position.String()), Value: value,
		})
		if version == 2 {
			expected = e
		}
	}
	newest, middle, oldest := records[0], records[1], records[2]
	misplaced := client.Record{Key: newest.Key, Value: oldest.Value}
	for name, c := range map[string]struct {
		page    client.Page
		isWrong bool
	}{
		"complete":        {client.Page{Records: records}, false},
		"cut above":       {client.Page{Records: []client.Record{newest}, Cursor: "more"}, false},
		"ends above":      {client.Page{Records: []client.Record{newest}}, true},
		"skips the key":   {client.Page{Records: []client.Record{newest, oldest}, Cursor: "more"}, true},
		"empty":           {client.Page{}, true},
		"ascending":       {client.Page{Records: []client.Record{middle, newest}}, true},
		"misplaced value": {client.Page{Records: []client.Record{misplaced, middle}}, true},
	} {
		if mismatch := expected.checkList(c.page, 3); (mismatch != nil) != c.isWrong {
			t.Errorf("%s: mismatch is %v", name, mismatch)
		}
	}
}

func TestQuantilesCountFailuresAsInfinite(t *testing.T) {
	histogram := NewHistogram()
	for index := range 1000 {
		histogram.Record(time.Duration(index+1)*time.Microsecond, index >= 995)
	}
	infinity := Milliseconds(math.Inf(1))
	actual, expected := histogram.Summarize(), (Latency{1000, 0.5, 0.99, infinity, infinity, infinity, 5, 1})
	if actual != expected {
		t.Errorf("latency is %v, expected %v", actual, expected)
	}
}

func BenchmarkPrepareWrite(b *testing.B) {
	random, distribution := rand.New(rand.NewPCG(1, 2)), newZipf(DefaultAccountCount, 0.99)
	value := make([]byte, 1024)
	for b.Loop() {
		write := Write{AccountIndex: distribution.drawIndex(random), Version: random.Uint64()}
		account, key := write.formatNames(false)
		fillValue(value, account, key, write.Version)
	}
}
