// Package lzpack compresses small blocks with LZ77 and bit-packed literals.
//
// An entropy coder builds its tables for each block, which for a few kilobytes takes about as long as decoding them.
// This format has only constant tables. Each run of literals names one of a few alphabets, which cover what is left
// of structured text after its repetitions: numbers, times, hashes, identifiers and words. Other content compresses
// better with zstd, so a caller should compare. See journal/decisions/cheap-lookups.md.
//
// # Format
//
// The content has at most 64 KiB, and is the output of a list of sequences. A block has:
//
//	magic      a7 4c 5a 50
//	sizes      of the content, the literals, the distances and the headers, in bytes: varint each
//	literals   for each sequence, the index of each literal in its alphabet, from the least significant bit on,
//	           padded to a byte; then its separator, if it has one
//	distances  u16 for each sequence that has one. The others repeat the previous, which is 0 at the start
//	headers    u16 for each sequence, from the least significant bit on: literal count (6 bits), match length (6),
//	           alphabet (3), has distance (1)
//
// A sequence appends its literals, and then the match: the bytes at distance before the end of the content so far.
// The match length is at most the distance, so a match does not overlap its copy. A match length of 63 stands for
// a separator instead: one byte of any value, such as that between two identifiers. alphabets.go has the alphabets.
package lzpack
