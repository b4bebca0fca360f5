package lzpack

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// drawContent mixes literals of every alphabet with copies of every distance, also overlapping ones.
func drawContent(random *rand.Rand, sizeBytes int) (content []byte) {
	for len(content) < sizeBytes {
		count, number := 1+random.IntN(1<<random.IntN(9)), random.IntN(alphabetCount+3)
		distance := 1 + random.IntN(1<<random.IntN(17))
		for range count {
			switch {
			case number < rawAlphabet:
				content = append(content, alphabetSymbols[number][random.IntN(len(alphabetSymbols[number]))])
			case number == rawAlphabet || distance > len(content):
				content = append(content, byte(random.Uint32()))
			default:
				content = append(content, content[len(content)-distance])
			}
		}
	}
	return content[:sizeBytes]
}

func checkRoundTrip(t *testing.T, content []byte, neededBytes int) {
	t.Helper()
	encoded := Encode([]byte("before"), content)[len("before"):]
	for _, validBytes := range []int{len(content), min(neededBytes, len(content))} {
		decoded, err := Decode(bytes.Repeat([]byte{0xaa}, 500), encoded, validBytes)
		if err != nil || len(decoded) != len(content) || !bytes.Equal(decoded[:validBytes], content[:validBytes]) {
			t.Fatalf("the first %d of %d bytes changed in a round trip, with the error %v",
				validBytes, len(content), err)
		}
	}
}

func TestContentSurvivesEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		content := drawContent(random, random.IntN(1<<random.IntN(17)))
		checkRoundTrip(t, content, random.IntN(len(content)+1))
	}
	checkRoundTrip(t, drawContent(random, MaxContentBytes), 1)
	checkRoundTrip(t, make([]byte, MaxContentBytes), 1)
}

func TestLiteralsTakeTheWidthOfTheirAlphabet(t *testing.T) {
	const count = 100 * maxLength
	random := rand.New(rand.NewPCG(1, 0))
	for number, width := range []int{4, 4, 5, 5, 6, 6, 6} {
		symbols, content := alphabetSymbols[number], make([]byte, count)
		for index := range content {
			content[index] = symbols[random.IntN(len(symbols))]
		}
		// Headers and padding take up to half a bit.
		if sizeBytes := len(Encode(nil, content)); len(symbols) != 1<<width || 16*sizeBytes > count*(2*width+1) {
			t.Errorf("%d literals of %q take %d bytes, expected %d bits each", count, symbols, sizeBytes, width)
		}
	}
}

// TestDecodesStoredFormat has a block of cluster version 5. Neither it nor the alphabets may ever change.
func TestDecodesStoredFormat(t *testing.T) {
	const stored = "a74c5a50742c02087b226174223a223220a6100ad2300bb4500e22762e76399f9bdf0a8273f799730bab326c6b" +
		"222c22c3a9227d3a00c77fd30fd46f89fe"
	expected := strings.Repeat(`{"at":"2026-01-02T03:04:05Z","id":"mfrggzdfmztwq2lk","é"}`, 2)
	encoded, _ := hex.DecodeString(stored)
	if decoded, err := Decode(nil, encoded, MaxContentBytes); err != nil || string(decoded) != expected {
		t.Errorf("the block %x gave %q and the error %v", Encode(nil, []byte(expected)), decoded, err)
	}
	if hash := xxhash.Sum64String(strings.Join(alphabetSymbols[:], "\n")); hash != 0xd0a2f8e4a65e5b74 {
		t.Errorf("the alphabets have changed to the hash %#x", hash)
	}
}

func TestRejectsTruncatedAndExtendedBlocks(t *testing.T) {
	encoded := Encode(nil, drawContent(rand.New(rand.NewPCG(1, 0)), 2000))
	for length := range len(encoded) + 3 {
		changed := append(bytes.Clone(encoded), 0, 0)[:length]
		if _, err := Decode(nil, changed, MaxContentBytes); (err == nil) != (length == len(encoded)) {
			t.Errorf("%d of %d bytes gave the error %v", length, len(encoded), err)
		}
	}
}

// checkDecodersAgree also checks that no content comes from the buffer, which has that of another block.
func checkDecodersAgree(t *testing.T, encoded []byte, neededBytes int) {
	t.Helper()
	first, firstErr := Decode(nil, encoded, neededBytes)
	defer func(initial bool) { hasVectors = initial }(hasVectors)
	hasVectors = false
	second, secondErr := Decode(bytes.Repeat([]byte{0xaa}, len(first)+excessBytes), encoded, neededBytes)
	validBytes := min(len(first), neededBytes)
	if (firstErr == nil) != (secondErr == nil) || !bytes.Equal(first[:validBytes], second[:validBytes]) {
		t.Fatalf("the decoders differ for %x, with the errors %v and %v", encoded, firstErr, secondErr)
	}
}

func TestDecodersAgreeOnDamagedBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		encoded := Encode(nil, drawContent(random, random.IntN(1<<random.IntN(14))))
		checkDecodersAgree(t, encoded, MaxContentBytes)
		for range 10 {
			// Most of a block is literals, which any damage leaves valid.
			encoded[len(encoded)-1-random.IntN(1+random.IntN(len(encoded)))] ^= 1 << random.IntN(8)
			checkDecodersAgree(t, encoded, random.IntN(1<<random.IntN(15)))
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(Encode(nil, drawContent(rand.New(rand.NewPCG(seed, 0)), 1<<seed+100)), uint16(1<<(2*seed)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, neededBytes uint16) {
		checkDecodersAgree(t, encoded, int(neededBytes))
	})
}

func FuzzRoundTrip(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(drawContent(rand.New(rand.NewPCG(seed, 0)), 1<<seed+100), uint16(1<<seed))
	}
	f.Fuzz(func(t *testing.T, content []byte, neededBytes uint16) {
		checkRoundTrip(t, content[:min(len(content), MaxContentBytes)], int(neededBytes))
	})
}
