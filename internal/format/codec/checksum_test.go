package codec

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestChecksumEqualsThatOfTheStandardLibrary(t *testing.T) {
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, 5000)
	_, _ = random.Read(data) // It cannot fail.
	for length := range len(data) - 64 {
		part, initial := data[random.Uint64()%64:][:length], uint32(random.Uint64())
		actual, expected := ExtendChecksum(initial, part), crc32.Update(initial, castagnoli, part)
		if actual != expected {
			t.Fatalf("the checksum of %d bytes after %08x is %08x, expected %08x", length, initial, actual, expected)
		}
	}
}
