package bench

import (
	"math"
	"math/rand/v2"
)

// zipf draws index i of count with probability proportional to (i+1)^-exponent, exactly and in
// constant memory, by rejection-inversion (Hörmann and Derflinger, 1996). math/rand's Zipf needs an
// exponent above 1.
//
// Rank k owns the area under x^-exponent between k-0.5 and k+0.5. The curve is convex, so that area
// is at least k^-exponent, and a point that falls in the surplus is drawn again.
type zipf struct {
	count, exponent     float64
	firstArea, lastArea float64
	// A point less than acceptDistance below its rank is never in the surplus.
	acceptDistance float64
}

func newZipf(count int, exponent float64) zipf {
	z := zipf{count: float64(count), exponent: exponent}
	z.firstArea, z.lastArea = z.integrate(1.5)-1, z.integrate(z.count+0.5)
	z.acceptDistance = 2 - z.invertIntegral(z.integrate(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) drawIndex(random *rand.Rand) uint32 {
	for {
		area := z.firstArea + random.Float64()*(z.lastArea-z.firstArea)
		x := z.invertIntegral(area)
		rank := min(max(math.Round(x), 1), z.count)
		if rank-x <= z.acceptDistance || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint32(rank - 1)
		}
	}
}

// integrate returns the area under the curve from 1 to x.
func (z *zipf) integrate(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.exponent), -1)) / (1 - z.exponent))
}
