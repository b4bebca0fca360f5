package bench

import "math/rand/v2"

// NewZipfSampler returns a function that draws index i of count with probability proportional to (i+1)^-exponent.
func NewZipfSampler(count int, exponent float64) func(*rand.Rand) uint32 {
	distribution := newZipf(count, exponent)
	return distribution.drawIndex
}
