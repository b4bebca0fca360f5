package aged

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// partAccounts draws only the accounts of one part, so a generator's work does not grow with the number of parts.
type partAccounts struct {
	// indexes ascend. cumulativeWeights has the sum of the Zipf weights up to each.
	indexes           []uint32
	cumulativeWeights []float64
	// zipfShare and uniformShare are the part's shares of the whole cluster's draws.
	zipfShare, uniformShare float64
}

func newPartAccounts(shape dataset.Shape, part dataset.Part, zipfExponent float64) *partAccounts {
	a := new(partAccounts)
	var partWeight, totalWeight float64
	for index := range uint32(shape.CountAccounts()) {
		weight := math.Pow(float64(index+1), -zipfExponent)
		totalWeight += weight
		if part.Contains(shape.GetShard(index)) {
			partWeight += weight
			a.indexes, a.cumulativeWeights = append(a.indexes, index), append(a.cumulativeWeights, partWeight)
		}
	}
	a.zipfShare, a.uniformShare = partWeight/totalWeight, float64(len(a.indexes))/float64(shape.CountAccounts())
	return a
}

func (a *partAccounts) getShare(isUniform bool) float64 {
	if isUniform {
		return a.uniformShare
	}
	return a.zipfShare
}

// drawAccount requires that the part has an account.
func (a *partAccounts) drawAccount(random *rand.Rand, isUniform bool) uint32 {
	if isUniform {
		return a.indexes[random.IntN(len(a.indexes))]
	}
	rank, _ := slices.BinarySearch(a.cumulativeWeights, random.Float64()*a.cumulativeWeights[len(a.indexes)-1])
	return a.indexes[rank]
}

func (a *partAccounts) containsAccount(index uint32) bool {
	_, isFound := slices.BinarySearch(a.indexes, index)
	return isFound
}
