package lzpack

import "math/bits"

const (
	// Magic starts each block. With it and MeasureBlock, a search for erased bytes can look into any object.
	Magic = "\xa7LZP"
	// MaxContentBytes keeps every distance within 16 bits.
	MaxContentBytes = 64 << 10

	lengthBits, alphabetBits = 6, 3
	maxLength                = 1<<lengthBits - 1
	// separatorLength is the match length of a sequence that has a separator instead of a match.
	separatorLength, maxMatchLength = maxLength, maxLength - 1
	alphabetShift                   = 2 * lengthBits
	hasDistanceShift                = alphabetShift + alphabetBits
	headerBytes                     = 2
	distanceBytes                   = 2

	alphabetCount = 1 << alphabetBits
	// rawAlphabet has all bytes.
	rawAlphabet = alphabetCount - 1
	// maxPackedWidth is the width of the largest other alphabet.
	maxPackedWidth = 6

	digits    = "0123456789"
	lowercase = "abcdefghijklmnopqrstuvwxyz"
	uppercase = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// alphabetSymbols is part of the stored format. The alphabets are in the order of their sizes.
var alphabetSymbols = [rawAlphabet]string{
	digits + "-:.TZ,",                        // Numbers and times.
	digits + "abcdef",                        // Hexadecimal.
	"234567" + lowercase,                     // Base32.
	lowercase + " .,'-\"",                    // Words.
	uppercase + lowercase + digits + "-_",    // Base64 for URLs, and UUIDs.
	uppercase + lowercase + digits + "+/",    // Base64.
	uppercase + lowercase + " .,'-\"!?:/\\@", // Sentences.
}

// alphabet has the tables that follow from an alphabet's symbols.
type alphabet struct {
	// width is the number of bits of a literal.
	width uint
	// indexes inverts the symbols. pairs has the two symbols for each two packed indexes.
	indexes [256]uint8
	pairs   [1 << (2 * maxPackedWidth)]uint16
}

// alphabetSets has for each byte a bit for every alphabet that contains it, except rawAlphabet.
var alphabets, alphabetSets = buildAlphabets()

func buildAlphabets() (all *[alphabetCount]alphabet, sets [256]uint8) {
	all = new([alphabetCount]alphabet)
	all[rawAlphabet].width = 8
	for number, symbols := range alphabetSymbols {
		a := &all[number]
		a.width = uint(bits.Len(uint(len(symbols) - 1)))
		for index, symbol := range []byte(symbols) {
			a.indexes[symbol], sets[symbol] = uint8(index), sets[symbol]|1<<number
			for secondIndex, second := range []byte(symbols) {
				a.pairs[secondIndex<<a.width|index] = uint16(second)<<8 | uint16(symbol)
			}
		}
	}
	return all, sets
}

func (a *alphabet) countPackedBytes(literalCount int) int {
	return (literalCount*int(a.width) + 7) >> 3
}
