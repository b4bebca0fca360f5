// Package manifest defines the object that names a shard's tables. Replacing it by
// compare-and-swap is the only way that a shard's stored state changes.
//
// # Stored format
//
// The manifest is an envelope (docs/internals/formats.md).
//
//	manifest = shard u32, epoch u32, sequence u64, checkpoint, horizon_ms i64, erased_index u64, list<run>,
//	           cluster_id bytes*, heads_index u64*, heads run*, list<merge>*, history*,
//	           [0 u64, source], [rewrite*]
//	merge    = start varint, end varint, next_key key, output run, overflow run
//	history  = start_index u64, start_time_us i64, list<end_index u64, end_time_us i64, list<run>>
//	rewrite  = heads_index u64, next_key key, heads run
//	run      = list<table>
//	table    = epoch varint, number varint, data_size varint, metadata_size varint, row_count varint,
//	           tombstone_size varint, request_size varint, max_request_time_ms varint, max_deletion_index varint,
//	           metadata_checksum u32, first key, last key, root_size varint*, max_index varint*,
//	           head_row_count varint*,
//	           key_size varint**, has_sections u8***, hot_size varint***, first_expiry_ms varint***
//	key      = account bytes, collection bytes, name bytes
//
// Fields with * exist from version 2 on, those with ** from version 3 and those with *** from version 4. A manifest
// has the version of its newest table, but at least 2. Only earlier releases write heads, a rewrite or a
// head_row_count. The fields follow these rules:
//
//   - epoch is the writer's, and no writer replaces a higher one. sequence rises with each version,
//     and checkpoint never goes backward.
//   - Request rows before horizon_ms may have been dropped. Account deletions through erased_index
//     have been erased.
//   - The runs are newest first. A run's tables have disjoint, ascending key ranges. root_size is 0
//     for a table of version 1.
//   - A merge is an unfinished one, of the runs from start up to end. Its two runs cover the keys
//     before next_key. A rewrite is the same for unfinished heads, and absent without any.
//   - Only a cluster that was created as a standby has a source, which is as in a log entry.
//   - The history has the runs of each checkpoint after start_index that had a write, the oldest
//     first. Consecutive checkpoints may be merged into one interval.
//
// From cluster version 5 on, the tables of large runs may be in a TableList. Both objects then wrap a manifest:
//
//	"QMRT" 1 = list_epoch varint, list_number varint, list_size varint, list_checksum u32, manifest
//	"QLST" 1 = epoch varint, number varint, manifest
//
// The list's manifest has only a shard and runs. Each of them stands in the other manifest as its first table, at the
// start of a run or of a merge's output. list_checksum is that of the list's envelope.
// From cluster version 6 on, a second object has the same bytes: see table.ID.GetMirror.
//
// History adds two kinds of row to those of a table. The numbers in their names are big-endian.
//
//   - a replaced record or tombstone: (account, 0xff, name). The name is the collection, 0, the key,
//     0, 0, the row's own inverted index (8 bytes), a replacing write's inverted index (8) and epoch (4),
//     and 1 for a tombstone or else 0. A row that was replaced in a table before cluster version 5 has
//     a single 0 after the key, and its own index after the epoch. Revision and value: those of the replaced row.
//   - commit times, only in a checkpoint's tables: ("", "", 8 zero bytes and the first log index).
//     Revision and value: the last position; a varint for each entry, the difference from the previous
//     time.
//
// A tombstone with nothing left to hide counts as replaced by itself. Replaced rows that do not fit in
// the table of their key range form an overflow run, which follows the run that they belong to.
package manifest
