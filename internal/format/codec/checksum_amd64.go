package codec

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// hash/crc32 takes 8 bytes with each instruction, and combines its streams by tables that a node has rarely in the
// processor's cache. Carry-less multiplication takes 64. See journal/decisions/data-lookups.md.

const (
	vectorBytes = 64
	// foldVectors keeps four independent sums.
	minFoldedBytes = 4 * vectorBytes
)

var (
	canFoldVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42
	foldFactors    = [2][2]uint64{computeFoldFactors(minFoldedBytes), computeFoldFactors(vectorBytes)}
)

// computeFoldFactors returns the factors that move the two halves of 16 bytes ahead by distanceBytes.
func computeFoldFactors(distanceBytes int) [2]uint64 {
	return [2]uint64{computePower(8*distanceBytes+32) << 1, computePower(8*distanceBytes-32) << 1}
}

// computePower returns x to the power of exponent modulo the polynomial, with the lowest degree in bit 31.
func computePower(exponent int) uint64 {
	power := uint64(1) << 31
	for range exponent {
		power = power>>1 ^ crc32.Castagnoli*(power&1)
	}
	return power
}

// updateByVectors adds a prefix of data to checksum, and returns the rest.
func updateByVectors(checksum uint32, data []byte) (_ uint32, rest []byte) {
	if len(data) < minFoldedBytes || !canFoldVectors {
		return checksum, data
	}
	end := len(data) - len(data)%vectorBytes
	return ^foldVectors(^checksum, data[:end], &foldFactors), data[end:]
}

// foldVectors requires whole vectors, and at least minFoldedBytes.
//
//go:noescape
func foldVectors(remainder uint32, data []byte, factors *[2][2]uint64) uint32
