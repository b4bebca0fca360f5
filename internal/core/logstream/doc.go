// Package logstream stores shard logs in the bucket. Each process has one stream of numbered
// segments, and each segment holds new entries of all its shards, so the PUT rate follows the
// number of nodes and not the number of shards or writes.
//
// Only a gap-free prefix of a stream counts as flushed. A seal in the first free slot ends the
// stream for good, and a lower bound records which segments may have been deleted. Whatever drops
// entries, from the extents or from the bucket, records their floor.
//
// A header, seal, bound or relocated log is an envelope; docs/internals/formats.md defines it and the notation.
//
// # Segment
//
//	segment    = header, stored for each row of the last directory
//	header     = header_size u32, incarnation u64, sequence varint, flushed_count varint, list<extent>,
//	             floors, list<lowest>, list<directory>
//	extent     = shard varint, first_sequence varint, last_sequence varint, end position, durable position
//	floors     = is_partial bool, list<shard varint, position>
//	lowest     = shard varint, position
//	directory  = unix_time_ms varint, list<shard varint, first_epoch varint, first_index varint,
//	             entry_count varint, size varint>
//	stored     = fragment, checksum u32
//	fragment   = previous position, list<entry as bytes>
//
// Version 1 is one envelope, with the fields from incarnation to the extents, and then list<shard varint, fragment>.
//
//   - incarnation and sequence must match the key.
//   - flushed_count is the length of the gap-free prefix that the writer knew to be stored.
//   - Each segment has an extent for every shard with entries in the stream that the writer did not
//     know to be checkpointed. end is the highest position written, and durable the highest durable
//     point known at that time. A recovery reads the last header, one more for each group of
//     segments in the extents of its shards, and then only the fragments that it lacks.
//   - The directories are those of consecutive segments of one group, and end with this one's.
//   - header_size includes the envelope. A fragment's checksum is that of computeFragmentChecksum.
//   - A floor is the highest position of a shard that the stream has dropped. A segment has those that
//     may not be in the bound yet. is_partial marks a stream that began in version 1.
//   - lowest has each shard's lowest position in the segments that the writer had not deleted. It
//     tells whether a stopped process's stream may hold a deleted account. Without any element, it may.
//   - From cluster version 5, a stored fragment of only zeros, with their checksum, stands for superseded entries.
//   - A fragment's indexes are contiguous from previous, and its epochs never fall. A segment may hold
//     uncommitted entries: a shard's log is the chain of fragments that ends at the highest position.
//
// # Seal and bound
//
//	seal  = is_clean bool, incarnation u64*            18 bytes with the envelope: less than any segment
//	bound = sequence u64, incarnation u64*, floors*, list<reference>*    an absent object means 0
//
// A stream is the gap-free sequence of segments from the bound on. A seal in the first free slot ends
// it. A clean seal says that the process flushed all that it held. The bound only rises, and is stored
// before any deletion. A seal below the bound is void.
//
// A free slot at or above the bound is a lost object if a seal follows it or the flushed_count of the
// last stored segment covers it. So is slot 0 if the map or a manifest shows that the writer has flushed. Any other
// loss at the end of a stream looks like the end of the stream.
// A lost or damaged segment gives data_corrupt to the shards with entries in it. It does so to all shards
// only if it hides which those are: see newLayout and rebuildLastHeader.
//
// A silent process may leave a free slot before a stored segment, and only death permits a seal. Once
// checkpoints cover the extents that span the gap, a trim stores a filler there: a segment without fragments.
//
// # Relocated log
//
//	relocated = list<fragment>
//	reference = shard varint, first_epoch varint, first_index varint, end position, xxh64 u64, size u32
//
// A segment expires shortly after its shards' checkpoints are due. The fragments of a shard that has none by
// then are copied to a relocated log, before the bound rises and names it. So a shard that waits or is
// marked corrupt keeps no other shard's deleted account in the bucket. A relocated log is deleted once the
// bound's floor covers its end.
//
// From cluster version 4, a reference with first_index 0 stands for a fragment that could not be read. It has the
// segment's sequence instead of the hash, and keeps that segment, although it is below the bound.
package logstream
