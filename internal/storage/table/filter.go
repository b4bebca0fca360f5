package table

import "encoding/binary"

// filter is a split-block Bloom filter: a key sets one bit in each of the 8 words of one group,
// so a probe reads one cache line. At 16 bits a key, about 0.13% of absent keys pass. The empty
// filter passes every key.
type filter []byte

const (
	filterGroupBytes  = 32
	filterBytesPerKey = 2
)

// filterMultipliers are odd constants that derive each word's bit from a hash.
var filterMultipliers = [filterGroupBytes / 4]uint32{
	0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f, 0x165667b1, 0xcc9e2d51, 0x1b873593, 0xe6546b65,
}

func buildFilter(hashes []uint64) filter {
	f := make(filter, (len(hashes)*filterBytesPerKey/filterGroupBytes+1)*filterGroupBytes)
	for _, hash := range hashes {
		group := f.getGroup(hash)
		for index, multiplier := range filterMultipliers {
			word := group[4*index:]
			binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)|selectBit(hash, multiplier))
		}
	}
	return f
}

func selectBit(hash uint64, multiplier uint32) uint32 { return 1 << (uint32(hash) * multiplier >> 27) }

func (f filter) getGroup(hash uint64) *[filterGroupBytes]byte {
	index := (hash >> 32) * uint64(len(f)/filterGroupBytes) >> 32
	return (*[filterGroupBytes]byte)(f[index*filterGroupBytes:])
}

func (f filter) mayContain(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	group := f.getGroup(hash)
	for index, multiplier := range filterMultipliers {
		if binary.LittleEndian.Uint32(group[4*index:])&selectBit(hash, multiplier) == 0 {
			return false
		}
	}
	return true
}
