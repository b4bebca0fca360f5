package aged

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

func TestPartsTogetherDrawAccountsLikeOneSampler(t *testing.T) {
	const drawCount, partCount = 200_000, 5
	shape := dataset.Accounts{AccountsPerNode: 10, Records: 1}.GetShape(3, 12)
	for _, exponent := range []float64{0, 0.75, defaultZipfExponent} {
		random, isUniform := rand.New(rand.NewPCG(1, 2)), exponent == 0
		counts, expectedCounts := make([]float64, shape.CountAccounts()), make([]float64, shape.CountAccounts())
		drawExpected := bench.NewZipfSampler(shape.CountAccounts(), exponent)
		for range drawCount {
			expectedCounts[drawExpected(random)]++
		}
		for partIndex := range partCount {
			part := dataset.Part{Part: partIndex, PartCount: partCount}
			accounts := newPartAccounts(shape, part, exponent)
			for range int(drawCount * accounts.getShare(isUniform)) {
				index := accounts.drawAccount(random, isUniform)
				if !part.Contains(shape.GetShard(index)) || !accounts.containsAccount(index) {
					t.Fatalf("part %d drew account %d of another part", partIndex, index)
				}
				counts[index]++
			}
		}
		for index, expected := range expectedCounts {
			if math.Abs(counts[index]-expected) > 5*math.Sqrt(2*expected) {
				t.Errorf("exponent %v: account %d has %v draws, expected about %v",
					exponent, index, counts[index], expected)
			}
		}
	}
}
