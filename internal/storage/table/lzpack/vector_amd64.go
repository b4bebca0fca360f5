package lzpack

import "golang.org/x/sys/cpu" //nolint:depguard // It makes no system call, and both decoders have the same results.

// hasVectors is a variable so that tests can compare both decoders.
var hasVectors = cpu.X86.HasAVX2

// vectorAlphabet has the operands that unpack 32 literals without a branch on their width.
type vectorAlphabet struct {
	// Each half of a register has 16 packed literals. windows copies the two bytes around each into a word, for the
	// first 8 and for the last. multipliers then moves a literal to the high byte of its word.
	windows     [2][32]byte
	multipliers [16]uint16
	// symbols repeats a small alphabet, so that the bits of the next literal do not matter.
	symbols [1 << maxPackedWidth]byte
	// rawMask selects the unpacked bytes instead of their symbols.
	rawMask [32]byte
	width   uint64
	_       [56]byte
}

var vectorAlphabets = buildVectorAlphabets()

func buildVectorAlphabets() *[alphabetCount]vectorAlphabet {
	all := new([alphabetCount]vectorAlphabet)
	for number := range all {
		a, width := &all[number], int(alphabets[number].width)
		a.width = uint64(width)
		for word := range a.multipliers {
			a.multipliers[word] = 1 << (8 - word*width%8)
			for half := range a.windows {
				firstByte := byte((8*half + word%8) * width / 8)
				a.windows[half][2*word], a.windows[half][2*word+1] = firstByte, firstByte+1
			}
		}
		for index := range a.symbols {
			if number == rawAlphabet {
				a.rawMask[index/2] = 0xff
			} else {
				a.symbols[index] = alphabetSymbols[number][index%(1<<width)]
			}
		}
	}
	return all
}

// decodeVectors advances p until it reaches neededBytes, an invalid sequence, or literals within copyBytes of the end
// of data. content must have excessBytes beyond neededBytes.
func decodeVectors(p *progress, content, data []byte, neededBytes int) {
	if hasVectors {
		decodeAVX2(p, content, data, neededBytes, vectorAlphabets)
	}
}

//go:noescape
func decodeAVX2(p *progress, content, data []byte, neededBytes int, all *[alphabetCount]vectorAlphabet)
