// Package wire defines the frames that clients and peers exchange with a node over TCP.
//
// docs/internals/formats.md defines the notation.
//
// Clients and peers use one TCP port, with optional TLS.
//
//	frame = payload_size u32, type u8, payload
//
// A payload has at most 8 MiB, or 8 KiB in the handshake. A node closes the connection after an
// oversized frame, an unknown type or a malformed peer frame. A malformed request body gets
// invalid_argument.
//
// # Handshake
//
//   - 1: hello. Payload, as JSON: protocol_version (2), token, cluster_id; a peer adds
//     peer_protocol_version (its cluster version minus 1), its incarnation and the target incarnation.
//   - 2: welcome. Payload, as JSON: cluster_id, node_id, incarnation; for a peer
//     peer_protocol_version, and unregistered if the bucket lacks its processes/ object; or code and
//     message for a refusal.
//
// The dialer sends hello and waits for welcome. The node closes the connection after a refusal, or if
// it is not target. Both messages end with the member crc32c, which docs/internals/protocol.md specifies.
//
// # Client frames
//
// docs/internals/protocol.md specifies them.
//
// # Peer frames
//
// A node sends only what the cluster version in its map allows, and accepts all of these frames at any
// time. internal/testing/upgrade/testdata has an example of each.
//
// Each payload is followed by a u32, which payload_size includes: the payload's CRC-32C, XORed with
// the frame's type. A mismatch closes the connection, and the sender repeats what was lost.
//
// Types 35 to 44 start with shard u32 and epoch u32. A node drops such a frame unless that is the
// shard's current epoch in its map.
//
//   - 32: heartbeat. Payload: map version u64, Unix milliseconds i64, monotonic nanoseconds i64, the
//     last such value received i64, is watching bool, receiver is silent bool, bucket is stalled bool.
//     For a receiver that supports cluster version 4 also: requests probes bool, the age of the map's
//     revalidation in nanoseconds u64, frames to the receiver are late bool.
//   - 33: map. Payload: version u64, ETag bytes; then the stored object, a delta, or nothing.
//   - 34: report. Payload: nodereport.Report as JSON, with the fields of the cluster version.
//   - 35: append. Payload: round u64, durable position, checkpoint, run.
//   - 36: append reply. Payload: round u64, is accepted bool, needs checkpoint bool, end position, u64
//     index of the follower's base if accepted, or else of its durable point.
//   - 37: log query. Payload: nothing more.
//   - 38: log answer. Payload: base, end and durable position, checkpoint, the witness runs as
//     list<epoch u32, base position, end position, durable position>.
//   - 39: fetch. Payload: last position, exclusive lowest index u64, an empty run.
//   - 40: fetch reply. Payload: as fetch, with a run that ends at last, or has no entries.
//   - 41: hedge. Payload: round u64, base position, durable position, run.
//   - 42: hedge reply. Payload: as append reply.
//   - 43, 44: gap fill and its reply. Payload: as fetch and its reply.
//   - 45, 46: confirm and its reply. Payload: round u64, monotonic nanoseconds i64, map version u64.
//   - 47: cache hint, from cluster version 3 on. Payload: shard u32, the sequence of the owner's manifest
//     u64; then nothing, or the blocks in use (EncodeHeat in internal/storage/cache).
//   - 52: delivery, which only nodes of cluster version 5 send, and which later ones ignore.
//   - 53: brownout, from cluster version 5 on, for a receiver that supports version 6. No payload. An append for
//     such a receiver may end with the first held index u64.
//
// # Map frames
//
// A node sends each version that it adopts on every link, before any frame of its epochs. It sends up
// to 8 deltas, each from the version before, and otherwise the stored object. A frame with neither
// asks for all that follows its version. A node sends that when a heartbeat shows that it has missed a
// frame, or with version 0 when a delta fails.
//
// A delta is an envelope with the magic QDLT and the cluster version, around a zstd frame. It is never stored.
//
//	delta = digest u64, the map's fields before its members,
//	        list<step varint, [member]>, shard count x (is_changed bool, [shard]),
//	        have_losses_changed bool, [list<loss>], has_target_changed bool, [target]
//
// A step of 0 is followed by a member. Any other copies the member that many indexes after the last
// one copied from the earlier version. digest is the XXH64 of every field of the resulting map
// (computeDigest in internal/control/clustermap/delta.go), and the receiver drops a result that does
// not match.
package wire
