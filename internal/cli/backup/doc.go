// Package backup copies a cluster's bucket while the cluster runs, and makes new clusters from such a copy.
//
// A backup is not a cluster: it has no map, so no node can start on it and reuse revisions. Each shard
// is copied by itself, as its manifest, its tables and the log after them, from the streams and stored
// answers that a recovery would read. All objects but the catalog and the checks are immutable unless damaged,
// and a key determines the content, which makes a copy incremental and resumable. Nothing is ever written to a source.
//
// # Formats
//
// Each object but the tables is an envelope (docs/internals/formats.md) of version 1, or 2 for a catalog with timelines
// or settings. The keys and magics are:
//
//   - backup, the catalog: QBAK. Payload: cluster ID bytes, run count varint, nonce u64,
//     list<generation>, and to its end, for each shard that a generation skipped: the generation's index
//     varint, shard u32, the start of the last generation that copied it i64. An index plus the number of
//     generations is instead followed by list<first epoch u32, timeline u64>, and plus twice that by the settings.
//   - backup-copy: the same, for when that is damaged.
//   - shards/SHARD/snapshots/RUN: QBSH. Payload: the manifest bytes, list<previous position, end
//     position, deletes an account bool> of the log after its checkpoint, and only if true,
//     may lack acknowledged writes bool.
//   - shards/SHARD/log/PREVIOUS-END: QBLG. Payload: cluster ID bytes, shard u32, fragment.
//   - shards/SHARD/tables/EPOCH-NUMBER: the cluster's table, under the same key.
//   - shards/SHARD/checks: QBCK. Payload: run varint, turn varint, list<key bytes, ETag bytes, size varint,
//     CRC-32 u32, the manifest's metadata checksum u32, age in runs u32> of the objects that were found intact.
//     It only saves work, and earlier releases delete it. This one writes 0 as the turn and the ages.
//   - shards/SHARD/inventory/RUN: only earlier releases write and read it. A run deletes it.
//
// A generation is its run's number varint, its start in Unix milliseconds i64, a bound on the epochs u32,
// and a list<varint> with the run of each shard's snapshot. A run swaps the catalog when it begins and
// when it ends. It then deletes the objects that no generation needs.
//
// restore first writes shards/restore (QRST: the source's cluster ID bytes, run varint, new ID u64, and
// optionally the generation's digest bytes, is a takeover bool, and then the workers' run ID bytes and
// arguments bytes), which keeps nodes from starting and lets
// it resume. It copies the tables, writes the manifests with the new ID, and makes the logs the cleanly
// sealed stream of a dead placeholder member. A log of several objects becomes tables instead, whose
// numbers follow from the new ID. It writes the map last, and then deletes the marker. The cluster drops
// the placeholder after its first checkpoints.
//
// # Workers
//
// The workers of a backup share one claim of the catalog, whose nonce is a hash of their run ID. Those of a restore
// share the marker. Each stores a record when its range of shards is done, and then lists the records. Whoever
// finds them all swaps the catalog or writes the map, and deletes them.
//
//   - parts/RUN/start: QBRS. Payload: the generation's start i64, the workers' arguments bytes.
//   - parts/RUN/PART-of-COUNT: QBPT. Payload: a catalog with the part's generation bytes, the map's version varint,
//     list<key bytes> of garbage, the messages of the first damaged shard and of the map's damage bytes.
//   - parts/NEW_ID/PART-of-COUNT, of a restore: QRPT. Payload: list<key bytes> of garbage.
//   - runs/HASH: the run ID, without an envelope. Only its existence counts: no later claim may have that ID.
//     A backup keeps these objects, and a restore deletes them when it ends.
//
// Two workers may run one part. The first snapshot of a shard counts, and the first record, to which a later worker of
// a backup adds the shards that it has skipped.
//
// # Takeovers
//
// A restore that finds the marker of another generation takes over with a new ID. The other run may be
// paused before any request, so no check of the marker can stop it. Instead, each of its requests is harmless:
//
//   - Its PUT of the map fails, because a takeover first stores a copy of its marker under that key.
//   - Its PUT of a manifest fails or is replaced, because a takeover stores one for every shard.
//   - It replaces no table of another restore.
//   - It deletes only the streams of earlier IDs, which are never used again, unless it has written the map.
//   - Its PUTs and copies expire soon after any map exists, so they bring no erased account back.
package backup
