package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func generateIdentifiers(random *rand.Rand) (block []byte) {
	for len(block) < 8<<10 {
		block = fmt.Appendf(block, `{"type":"reference","target":"%016x%016x%016x"}`,
			random.Uint64(), random.Uint64(), random.Uint64())
	}
	return block
}

// generateCyrillic returns text that is outside the alphabets of lzpack.
func generateCyrillic(random *rand.Rand) (block []byte) {
	for len(block) < 8<<10 {
		block = fmt.Appendf(block, "%c", 'а'+random.IntN(32))
	}
	return block
}

// generateSkewed returns text of one alphabet with far less entropy than its width.
func generateSkewed(random *rand.Rand) (block []byte) {
	for len(block) < 8<<10 {
		block = append(block, "WXYZwxyz"[random.IntN(8)])
	}
	return block
}

func TestSelectorFollowsTheContent(t *testing.T) {
	var selector encodingSelector
	random := rand.New(rand.NewPCG(1, 0))
	for phase, test := range []struct {
		generateBlock    func(*rand.Rand) []byte
		expectedEncoding byte
		// maxOtherCount is the number of blocks that may keep the previous phase's encoding.
		maxOtherCount int
	}{
		{generateIdentifiers, encodingPacked, 0},
		{generateCyrillic, encodingZstd, 0},
		{generateIdentifiers, encodingPacked, 12 * sampleInterval},
		{generateSkewed, encodingZstd, sampleInterval},
	} {
		for index := range 16*sampleInterval + 1 {
			block := test.generateBlock(random)
			encoded, encoding := selector.encode(nil, block)
			decoded, err := decompress(encoded, encoding, 0, maxBlockBytes, new([]byte))
			if err != nil || string(decoded) != string(block) {
				t.Fatalf("block %d of phase %d changed in encoding %d, with the error %v", index, phase, encoding, err)
			}
			if encoding != test.expectedEncoding && index >= test.maxOtherCount {
				t.Fatalf("block %d of phase %d has encoding %d, expected %d",
					index, phase, encoding, test.expectedEncoding)
			}
		}
	}
}

// Each of 18 letters takes 5 bits with lzpack, and about 4.2 with zstd.
func TestSelectorGivesKeysMoreSpace(t *testing.T) {
	random, block := rand.New(rand.NewPCG(1, 0)), make([]byte, 2<<10)
	for index := range block {
		block[index] = byte('i' + random.IntN(18))
	}
	_, valueEncoding := new(encodingSelector).encode(nil, block)
	_, keyEncoding := (&encodingSelector{isForKeys: true}).encode(nil, block)
	if valueEncoding != encodingZstd || keyEncoding != encodingPacked {
		t.Errorf("values have encoding %d and keys %d, expected %d and %d",
			valueEncoding, keyEncoding, encodingZstd, encodingPacked)
	}
}
