package bench

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// The collections that a run writes. New and overwritten keys are kept apart because their lists
// are checked by different rules.
const (
	newKeyCollection   = "qshard.bench.new"
	fixedKeyCollection = "qshard.bench.fixed"
	probeCollection    = "qshard.bench.probe"
)

const (
	// base32Digits is in byte order, so encoded numbers sort numerically.
	base32Digits = "234567abcdefghijklmnopqrstuvwxyz"
	// minVersionedValueBytes leaves as many bytes to check a version as to hold it.
	minVersionedValueBytes = 16
	wordBytes              = 8
	blockBytes             = 8 * wordBytes
	// goldenGamma is odd, so its multiples visit every 64-bit number.
	goldenGamma = 0x9e3779b97f4a7c15
)

// Write identifies a generated write. Its names and its value follow from these fields, so a
// run checks answers without storing either.
type Write struct {
	AccountIndex uint32
	// KeyTag is the index of an overwritten key within its account, or else the random ID of the
	// generator, which keeps new keys distinct between processes.
	KeyTag uint32
	// Version is the scheduled send time in Unix nanoseconds. It rises strictly in one generator.
	Version uint64
}

// formatNames returns the account and the key of w, in one allocation.
func (w Write) formatNames(hasFixedKeys bool) (account, key string) {
	var buffer [64]byte
	names := append(buffer[:0], "did:plc:"...)
	names = appendBase32(names, mixBits(uint64(w.AccountIndex)+goldenGamma), 12)
	names = appendBase32(names, mixBits(uint64(w.AccountIndex)-goldenGamma), 12)
	accountBytes := len(names)
	if !hasFixedKeys {
		names = appendBase32(names, w.Version, 13)
	}
	joined := string(appendBase32(names, uint64(w.KeyTag), 7))
	return joined[:accountBytes], joined[accountBytes:]
}

func getCollection(hasFixedKeys bool) string {
	if hasFixedKeys {
		return fixedKeyCollection
	}
	return newKeyCollection
}

func appendBase32(dst []byte, number uint64, digitCount int) []byte {
	for shift := 5 * (digitCount - 1); shift >= 0; shift -= 5 {
		dst = append(dst, base32Digits[number>>shift&31])
	}
	return dst
}

func mixBits(x uint64) uint64 {
	high, low := bits.Mul64(x, x^0xe7037ed1a0b428db)
	return high ^ low
}

func hashRecord(account, key string, valueBytes int) uint64 {
	return mixBits(xxhash.Sum64String(account)+uint64(valueBytes)) ^ xxhash.Sum64String(key)
}

// fillValue writes the masked version and then a pseudorandom stream seeded by the names, the
// length and the version. No two values share content, so a compressor gains nothing.
func fillValue(value []byte, account, key string, version uint64) {
	state := hashRecord(account, key, len(value))
	if len(value) >= minVersionedValueBytes {
		binary.LittleEndian.PutUint64(value, version^state)
		state, value = state^mixBits(version), value[wordBytes:]
	}
	for ; len(value) >= blockBytes; value = value[blockBytes:] {
		state = fillBlock((*[blockBytes]byte)(value), state)
	}
	var tail [blockBytes]byte
	fillBlock(&tail, state)
	copy(value, tail[:])
}

// fillBlock returns the next state. Its multiplications are independent, so they overlap.
func fillBlock(block *[blockBytes]byte, state uint64) uint64 {
	gamma := uint64(goldenGamma)
	binary.LittleEndian.PutUint64(block[0:], mixBits(state+gamma))
	binary.LittleEndian.PutUint64(block[8:], mixBits(state+2*gamma))
	binary.LittleEndian.PutUint64(block[16:], mixBits(state+3*gamma))
	binary.LittleEndian.PutUint64(block[24:], mixBits(state+4*gamma))
	binary.LittleEndian.PutUint64(block[32:], mixBits(state+5*gamma))
	binary.LittleEndian.PutUint64(block[40:], mixBits(state+6*gamma))
	binary.LittleEndian.PutUint64(block[48:], mixBits(state+7*gamma))
	binary.LittleEndian.PutUint64(block[56:], mixBits(state+8*gamma))
	return state + 8*gamma
}

// parseValue reports whether fillValue produced value for these names, and with which version.
// A value shorter than minVersionedValueBytes has version 0.
func parseValue(value []byte, account, key string) (version uint64, isValid bool) {
	state := hashRecord(account, key, len(value))
	if len(value) >= minVersionedValueBytes {
		version = binary.LittleEndian.Uint64(value) ^ state
		state, value = state^mixBits(version), value[wordBytes:]
	}
	var difference uint64
	for ; len(value) >= wordBytes; value = value[wordBytes:] {
		state += goldenGamma
		difference |= binary.LittleEndian.Uint64(value) ^ mixBits(state)
	}
	var tail [wordBytes]byte
	binary.LittleEndian.PutUint64(tail[:], mixBits(state+goldenGamma))
	return version, difference == 0 && bytes.Equal(value, tail[:len(value)])
}
