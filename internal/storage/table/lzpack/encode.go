package lzpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

const (
	hashBits, oddMultiplier = 12, 0x9e3779b97f4a7c15
	// A match must save more than its header, its distance, and the padding of the literals before it.
	minMatchLength, minRepeatedMatchLength = 8, 4
	// The search skips one more byte after each 1<<skipShift without a match.
	skipShift = 5
	// minPackedCount is the number of literals for which it pays to end raw ones.
	minPackedCount = 8
	// groupBytes literals pack into whole bytes, whatever their width.
	groupBytes = 8
)

// Encode appends the encoding of content, which must have at most MaxContentBytes.
func Encode(dst, content []byte) []byte {
	e, _ := encoders.Get().(*encoder)
	defer encoders.Put(e)
	*e = encoder{literals: e.literals[:0], distances: e.distances[:0], headers: e.headers[:0]}
	e.appendContent(content)
	dst = append(dst, Magic...)
	for _, size := range [...]int{len(content), len(e.literals), len(e.distances), len(e.headers)} {
		dst = binary.AppendUvarint(dst, uint64(size))
	}
	return append(append(append(dst, e.literals...), e.distances...), e.headers...)
}

// hashTable has the last position of each hash of minMatchLength bytes.
type hashTable [1 << hashBits]uint16

// findCandidate returns the first position from start on that repeats the bytes at distance before it, or those at
// source. It returns a negative position at the end of content. It takes half of the time of Encode, so it has only
// what fits the processor's registers.
//
//go:noinline
func (t *hashTable) findCandidate(content []byte, start, distance int) (position, source int) {
	content = slices.Clip(content)
	for position = start; position >= 0 && position <= len(content)-minMatchLength; {
		word := binary.LittleEndian.Uint64(content[position : position+8])
		slot := &t[word*oddMultiplier>>(64-hashBits)]
		source, *slot = int(*slot), uint16(position)
		if binary.LittleEndian.Uint64(content[source:source+8]) == word ||
			binary.LittleEndian.Uint32(content[position-distance:position-distance+4]) == uint32(word) {
			return position, source
		}
		position += 1 + (position-start)>>skipShift
	}
	return -1, 0
}

// appendContent takes each match that it finds, without looking for a better one at the next position.
func (e *encoder) appendContent(content []byte) {
	var positions hashTable
	literalStart := 0
	for {
		// The first byte has no match. Until there is a distance, that of 1 finds a run of equal bytes.
		distance := max(e.distance, 1)
		position, source := positions.findCandidate(content, max(literalStart, 1), distance)
		if position < 0 {
			break
		}
		word := binary.LittleEndian.Uint64(content[position:])
		isRepeated := binary.LittleEndian.Uint32(content[position-distance:]) == uint32(word)
		isNew := binary.LittleEndian.Uint64(content[source:]) == word
		var best match
		if isRepeated {
			best = extendMatch(content, literalStart, position, distance)
		}
		if isNew && position-source != distance {
			other := extendMatch(content, literalStart, position, position-source)
			if !isRepeated || other.getLength() > best.getLength()+minMatchLength-minRepeatedMatchLength {
				best = other
			}
		}
		e.appendMatch(content[literalStart:best.start], best)
		literalStart = best.end
	}
	e.appendMatch(content[literalStart:], match{distance: e.distance})
}

// match says that the content from start to end repeats that at distance before it.
type match struct{ start, end, distance int }

func (m match) getLength() int { return m.end - m.start }

// extendMatch returns the longest match at distance that includes position, and nothing before minStart.
func extendMatch(content []byte, minStart, position, distance int) match {
	start, end := position, position
	for start > max(minStart, distance) && content[start-1] == content[start-1-distance] {
		start--
	}
	for ; end+8 <= len(content); end += 8 {
		difference := binary.LittleEndian.Uint64(content[end:]) ^ binary.LittleEndian.Uint64(content[end-distance:])
		if difference != 0 {
			return match{start, end + bits.TrailingZeros64(difference)/8, distance}
		}
	}
	for end < len(content) && content[end] == content[end-distance] {
		end++
	}
	return match{start, end, distance}
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

type encoder struct {
	literals, distances, headers []byte
	// distance is that of the last sequence.
	distance int
}

// appendMatch appends as many sequences as literals and the match after them need.
func (e *encoder) appendMatch(literals []byte, m match) {
	for length := m.getLength(); len(literals) > 0 || length > 0; {
		number, count := selectAlphabet(literals[:min(len(literals), maxLength)])
		if count < len(literals) {
			e.appendSequence(number, literals[:count], separatorLength, e.distance)
			e.literals, literals = append(e.literals, literals[count]), literals[count+1:]
			continue
		}
		partLength := min(length, maxMatchLength, m.distance)
		e.appendSequence(number, literals, partLength, m.distance)
		literals, length = nil, length-partLength
		// A short period has now been repeated, so twice the distance has the same bytes.
		if m.distance < min(length, maxMatchLength) {
			m.distance *= 2
		}
	}
}

func (e *encoder) appendSequence(alphabetNumber int, literals []byte, matchLength, distance int) {
	header := uint16(len(literals) | matchLength<<lengthBits | alphabetNumber<<alphabetShift)
	if distance != e.distance {
		header |= 1 << hasDistanceShift
		e.distances, e.distance = binary.LittleEndian.AppendUint16(e.distances, uint16(distance)), distance
	}
	e.headers = binary.LittleEndian.AppendUint16(e.headers, header)
	if alphabetNumber == rawAlphabet {
		e.literals = append(e.literals, literals...)
	} else {
		e.literals = alphabets[alphabetNumber].appendPacked(e.literals, literals)
	}
}

// appendPacked reads whole groups, which may extend into the capacity of literals, to mispredict fewer branches.
func (a *alphabet) appendPacked(dst, literals []byte) []byte {
	end, width := len(dst)+a.countPackedBytes(len(literals)), a.width%8
	for start := 0; start < len(literals); start += groupBytes {
		var padded [groupBytes]byte
		g := &padded
		if start+groupBytes <= cap(literals) {
			g = (*[groupBytes]byte)(literals[start : start+groupBytes])
		} else {
			copy(padded[:], literals[start:])
		}
		low := a.packPair(g[0], g[1], width) | a.packPair(g[2], g[3], width)<<(2*width)
		high := a.packPair(g[4], g[5], width) | a.packPair(g[6], g[7], width)<<(2*width)
		mask := uint64(1)<<(uint(min(len(literals)-start, groupBytes))*width%64) - 1
		dst = binary.LittleEndian.AppendUint64(dst, (low|high<<(4*width))&mask)[:len(dst)+int(width)]
	}
	return dst[:end]
}

func (a *alphabet) packPair(first, second byte, width uint) uint64 {
	return uint64(a.indexes[first]) | uint64(a.indexes[second])<<(width%8)
}

// intersectSets returns the alphabets that contain all of a group.
func intersectSets(g *[groupBytes]byte) uint8 {
	sets := &alphabetSets
	return sets[g[0]] & sets[g[1]] & sets[g[2]] & sets[g[3]] & sets[g[4]] & sets[g[5]] & sets[g[6]] & sets[g[7]]
}

// selectAlphabet returns an alphabet for the first count of literals. It takes a wider one for more of them as long
// as that adds less to the size of the earlier ones than another sequence would.
func selectAlphabet(literals []byte) (number, count int) {
	const sequenceBits = 8*headerBytes + 4
	isCheaperThanSequence := func(wider int) bool {
		return count*int(alphabets[wider].width-alphabets[number].width) <= sequenceBits
	}
	// set has the alphabets that contain the first count literals. The first of them is the narrowest.
	for set := uint8(1<<rawAlphabet - 1); count < len(literals); {
		set &= alphabetSets[literals[count]]
		wider := min(bits.TrailingZeros8(set), rawAlphabet)
		if !isCheaperThanSequence(wider) {
			break
		}
		if wider == rawAlphabet {
			return rawAlphabet, count + countRawLiterals(literals[count:])
		}
		for number = wider; count+groupBytes <= len(literals); count += groupBytes {
			common := set & intersectSets((*[groupBytes]byte)(literals[count:]))
			if common>>(number%8)&1 == 0 {
				break
			}
			set = common
		}
		for ; count < len(literals) && alphabetSets[literals[count]]>>(number%8)&1 != 0; count++ {
			set &= alphabetSets[literals[count]]
		}
	}
	return number, count
}

// countRawLiterals returns the first index after 0 from which one alphabet has minPackedCount literals, or the end.
func countRawLiterals(literals []byte) int {
	for start := 1; start+minPackedCount <= len(literals); start++ {
		set := alphabetSets[literals[start]]
		for index := 1; index < minPackedCount && set != 0; index++ {
			set &= alphabetSets[literals[start+index]]
		}
		if set != 0 {
			return start
		}
	}
	return len(literals)
}
