// Package record defines the data model and its encodings: positions, writes, log entries,
// queries, result pages, limits and errors. It performs no I/O.
//
// docs/internals/formats.md defines the notation.
//
// # Entry
//
//	entry     = position, kind u8, [commit_time_us i64*], [source bytes], body
//	  kind 0, start of an epoch: no body
//	  kind 1, write:             write
//	  kind 2, rejection:         request_id 16 bytes, account_xxh64 u64, digest u32, operation_index i32
//	  kind 3, minimum time:      no body; it has a commit time, and needs cluster version 4
//	  kind 4, passed checks:     as kind 2, with operation_index -1; it needs cluster version 5
//	  kind 5, stop:              cluster_id bytes, standby_cluster_id bytes; it needs cluster version 5
//	  kind 6, source position:   no body; it needs cluster version 5
//	source    = phase, next_index, loss_epoch, timeline, max_epoch, relied_index, horizon_ms, loss_time_ms: varints,
//	            copied_key bytes
//	write     = request_id 16 bytes, flags u8, account bytes, [origin], [if_account_revision condition],
//	            [if_unchanged_after position], list<operation>
//	operation = flags u8, collection bytes, key bytes, [expires_at_ms i64], [if_revision condition], [value bytes]
//	condition = position, [timeline u64]
//	origin    = digest u32, results bytes
//
// The flags mean, in a write:
//
//   - 1: delete the account; no operations. In an operation: delete; no value.
//   - 2: if_account_revision is present. In an operation: if_revision is present.
//   - 4: only in a request. In an operation: the record must be absent.
//   - 8: if_unchanged_after follows. It needs cluster version 3. In an operation: only in a request.
//   - 16: the condition has a timeline, also in an operation. It needs cluster version 5.
//   - 32: only in a request, also in an operation.
//   - 64: origin is present. In an operation: expires_at_ms is present. Both need cluster version 5.
//   - 128: unused. In an operation: only in a request.
//
// docs/internals/protocol.md specifies the flags that only a request has. The owner resolves such a request into puts
// and deletes without conditions. Their origin has the low half of the request's XXH64 after its ID, and the bytes
// that follow the revision in its reply.
//
// The source is present if 64 is added to the kind. Only a standby logs one, and always with a commit time.
// The commit time is present if 128 is added to the kind, as it is for every new write. A request ID
// is a UUIDv7. A rejection records a failed condition, so that a delayed copy of the request cannot
// apply. Its digest is the CRC-32C of the write after the request ID, and operation_index is -1 for
// the account's condition.
package record
