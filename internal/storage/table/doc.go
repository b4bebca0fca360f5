// Package table encodes the immutable sorted objects that hold a shard's rows. A table has three
// contiguous sections: cold blocks, hot blocks and metadata. The metadata is partitions of a few
// kilobytes, each with a block index, an account directory and a row filter, and a root that indexes
// the partitions. The manifest has the root's checksum, the root those of the partitions, they those of
// the key blocks, and these those of the value blocks, so every byte that is read is tied to the
// manifest. The package performs no I/O.
// docs/internals/formats.md defines the notation below.
//
// # Rows
//
// A key is three fields of type bytes: account, collection and name. Keys sort bytewise, field by field.
//
//   - ("", "", 16 or 24 bytes): a recent request. Value: the write's digest u32; the result u16: 0 if
//     applied, 1 if the account's condition failed, else the failed operation's index + 2.
//   - (account, "", ""): an account. Value: none; it has the log index of its last deletion, which
//     hides its rows with a lower index.
//   - (account, collection, name): a record. Value: the value, or a tombstone.
//
// Every row has a revision, and the highest revision of a key wins. An account is deleted if its
// revision is its deletion. A request's name is its UUIDv7, with the xxHash64 of the account XORed,
// big-endian, into the last 8 bytes, and from cluster version 6 on that hash once more. The row of its results has
// only the first 16 bytes. Its digest is the CRC-32C of the write after the request ID. From
// cluster version 4 on it may be the low 32 bits of the xxHash64 of those bytes instead.
//
// # Table
//
// The cold section, the hot section, the partitions, the root, and the root's size as a u32. A partition ends once
// it has 8 KiB. A table has up to about a twelfth of the node's memtable limit, between 1 and 64 MiB.
//
// In version 4, which requires cluster version 5, the hot section has the rows of each collection from its 101st
// highest record on, up to 128 KiB, or all of them if at most 16 records would be left. No cold row follows a hot one
// of its collection, and no block has rows of both sections.
// Each section has a stripe for each partition: its value blocks, and then their key blocks. A partition
// also ends once a stripe has 256 KiB, so that one GET can take a value and its key. The key blocks of a cold stripe
// with 4 KiB a row follow the partition's hot stripe instead, and such a stripe has no limit.
//
// In version 3 the cold section has all value blocks, and the hot one all key blocks. In earlier versions all blocks
// are cold.
//
// A located checksum is the CRC-32C of the bytes, XORed with the upper 32 bits of (((shard << 32 |
// epoch) * K + number) * K + offset) * K modulo 2^64, where K is 0x9e3779b97f4a7c15 and offset is
// where the part starts, or 0 for a block of version 4. The manifest has the root's, the root those of the
// partitions, and a partition those of its blocks. Intact bytes from another offset, table or cluster fail.
//
// Every block ends with one byte, 0 for raw, 1 for a zstd frame or 2 for package lzpack, and the located checksum
// of all before it. Content is compressed if that saves an eighth of it, unless it is mostly request rows. In
// version 4, lzpack is preferred where it takes at most an eighth more than zstd, or a third for keys.
//
// # Value block
//
// The values of consecutive rows, with no framing. A block ends once it has 8 KiB before compression.
//
// # Key block
//
// All else of the rows of whole value blocks. It ends with the value block in which it reaches 2.7 KiB
// in memory, or its values 64 KiB. Its offset counts from the first key block of its stripe, or in version 3
// of its table, where it is inverted bitwise for its checksum.
// A group is consecutive rows with one account and collection. A row's state is 1 for a tombstone, 1 plus the Unix
// milliseconds of its expiry if it has one, and otherwise 0. An expiry requires cluster version 5. From version 6 on,
// the tombstone of an expired record, and its version row, have the state 2.
//
//	key block = row count, group count, value block count: varint each
//	            for the rows: epoch, index, state, value length: column each
//	            for the groups: row count column
//	            for the value blocks: row count, stored size, checksum: column each
//	            for the groups' accounts, their collections and the rows' names: names each
//	            text: the suffixes of those three, and the only part that may be compressed
//	names     = length of the prefix shared with the previous name, length: column each
//	column    = lowest number varint, width u8 (0 to 56, or 64), and each number's difference from the
//	            lowest in that many bits, from the least significant bit on, padded to a byte
//
// # Row block
//
// Versions 1 and 2 have these instead of both, and end one at 32 KiB. The content is its rows, a u32
// offset for each, and their count as a u32. A row is:
//
//   - offset of the account, and of the collection: varint each; a field earlier in the block, shared
//     by consecutive rows.
//   - name: bytes.
//   - epoch, index: varint each.
//   - value length + 1, or 0 for a tombstone: varint.
//   - value.
//
// # Root and partitions
//
// An index is row block content with a row for each of consecutive parts. The row's key is the
// part's last. Its value is four varints (offset, stored size, decoded size and row count; the last
// two are 0 for a partition) and the located checksum as a u32. That of a key block repeats
// those fields for all its value blocks together, with the low 32 bits of their xxHash64 as checksum. Their
// offset counts from their section. A last byte, 1, marks the rows of a block as those of the hot section.
//
// The root is an envelope with the magic QTBL, around an index of the partitions. Its version
// is the table's, or 2 without a key block. A partition is one byte, 1 if it has summaries; in version 4 the offset
// of its hot key blocks in their section (varint), one byte, 1 if its cold ones are in the hot section too, and their
// offset in their section (varint); and three fields of type bytes:
//
//   - index: its key or row blocks.
//   - directory: the account rows, a u32 offset for every 16th, and the count of those as a u32. A row
//     is the length of the prefix shared with its predecessor (varint, 0 at each offset), the rest of
//     the name (bytes), epoch, index and deletion index (varint each), and the summaries (bytes).
//     A partition repeats the last account of its predecessor, and a table that continues an account
//     repeats its row.
//   - filter: a split-block Bloom filter of the keys in the blocks, with 32-byte groups and 16 bits a
//     key. row.Key.Hash and internal/storage/table/filter.go define its hashes. An empty filter passes
//     every key.
//
// An account has a summary for each collection with rows in the partition: the low 16 bits of the
// collection's xxHash64 (u16), the row count (varint), the first name (bytes), the length of the
// prefix that the last name shares with it (u8), and the rest of the last name (bytes). Both names are
// cut to 32 bytes. A list reads no block of a run whose names its page does not reach.
//
// In version 1 the metadata is one partition, without the first byte, summaries or block checksums, in
// an envelope of version 1. The footer has its size.
//
// # Heads
//
// Earlier releases may leave one more run, of version 2 with no filters or summaries, which repeats the 10 highest
// records of each collection. A name in it may end with a zero byte. Only a verification reads such a table.
package table
