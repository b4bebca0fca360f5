package table

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"unsafe"

	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	prefixBytes    = 8
	maxCommonBytes = 31
	// maxPrefetchBytes is about what a processor can have in flight for each of several runs.
	maxPrefetchBytes = 512
)

// namePrefixes finds a name in a sorted list without reading the list, in which each step of a binary search
// would miss the processor's caches. It has the prefixBytes of each name that follow the bytes common to all.
type namePrefixes struct {
	// prefixes omits the emptyCount empty names, which come first.
	prefixes     []uint64
	emptyCount   int
	commonLength uint8
	common       [maxCommonBytes]byte
}

// newNamePrefixes passes over names twice, and retains none.
func newNamePrefixes(names iter.Seq[[]byte]) (p namePrefixes) {
	count := 0
	for name := range names {
		switch {
		case count == 0 && len(name) == 0:
			p.emptyCount++
			continue
		case count == 0:
			p.commonLength = uint8(copy(p.common[:], name))
		default:
			p.commonLength = uint8(countSharedBytes(p.common[:p.commonLength], name))
		}
		count++
	}
	p.prefixes = make([]uint64, 0, count)
	for name := range names {
		if len(name) > 0 || len(p.prefixes) > 0 {
			p.prefixes = append(p.prefixes, readPrefix(name[p.commonLength:]))
		}
	}
	return p
}

// readPrefix pads rest with zeros. Its results are in the order of its arguments.
func readPrefix(rest []byte) uint64 {
	if len(rest) >= prefixBytes {
		return binary.BigEndian.Uint64(rest)
	}
	var padded [prefixBytes]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint64(padded[:])
}

// countCoveredBytes returns the length of the prefix that a name shares with its candidates, but for padding.
func (p *namePrefixes) countCoveredBytes() int { return int(p.commonLength) + prefixBytes }

// findCandidates returns the names that may equal name. All before them are lower, and all after them higher.
func (p *namePrefixes) findCandidates(name []byte) row.Interval {
	if len(name) == 0 {
		return row.Interval{End: p.emptyCount}
	}
	start, end := 0, 0
	switch order := bytes.Compare(name[:min(len(name), int(p.commonLength))], p.common[:p.commonLength]); {
	case order > 0:
		start, end = len(p.prefixes), len(p.prefixes)
	case order == 0:
		prefix := readPrefix(name[p.commonLength:])
		start = countLowerPrefixes(p.prefixes, prefix)
		for end = start; end < len(p.prefixes) && p.prefixes[end] == prefix; {
			end++
		}
	}
	return row.Interval{Start: p.emptyCount + start, End: p.emptyCount + end}
}

// countLowerPrefixes is a binary search without branches on the data, half of which would be mispredicted.
func countLowerPrefixes(prefixes []uint64, prefix uint64) (start int) {
	for count := len(prefixes); count > 0; count /= 2 {
		_, isLower := bits.Sub64(prefixes[start+count/2], prefix, 0)
		start += (count - count/2) & -int(isLower)
	}
	return start
}

func (p *namePrefixes) prefetch() { prefetch.LoadSlice(p.prefixes, 2*maxPrefetchBytes) }

func (p *namePrefixes) countBytes() int { return int(unsafe.Sizeof(*p)) + prefixBytes*len(p.prefixes) }
