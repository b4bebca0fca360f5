// Package recovery rebuilds the log of a shard for its new owner, from the memory of the earlier
// epochs' participants and from the bucket. It is a deterministic state machine without I/O.
// Package quorum says when the answers suffice.
//
// # Phases
//
//   - Querying: collects answers, seals the streams of dead pairs, and takes the highest log end.
//     Requests: wait up to 1 s, or are refused with the names of the awaited nodes.
//   - Queued: waits for memory. Requests: are refused.
//   - Assembling: loads the log back to the checkpoint: from its own memory, then from peers, then
//     from streams. The entries after the durable point are flushed during a stream read. Requests:
//     wait up to 1 s.
//   - Activating: waits for the map to activate its epoch, and to record a possible loss, and for the
//     seals of the streams that it has only previewed. Requests: wait up to 1 s.
//   - Checkpointing: writes the oldest part of a log that exceeds the node's memory as tables, and queues again for
//     the next. Requests: wait up to 1 s.
//   - Failed: has met a missing, damaged or outdated object, and tries again every 2 s. Requests: are
//     refused with the cause.
//
// Recoveries share the memory that memtables, followers' unflushed entries and the downloads in flight
// leave. One that runs out drops what it has, and queues for the size that it measured. A stream's
// directories give that size before the download; a stream of format version 1 may be downloaded
// several times after --memory-limit is lowered. A log that alone exceeds that memory is
// recovered in parts of whole fragments; see split.go. A follower accepts the unflushed entries
// that a new owner has inherited even beyond its own buffer, because nothing can drain before the new
// epoch commits.
//
// While a stream read measures a log, new writes already leave capacity for one of the mean size. The pass that
// follows the wait reuses the listing of the first.
//
// # Answers through the bucket
//
// A process that is cut off from its peers still reads the map. Once that shows it as down and gives
// its shards new epochs, it flushes its logs and writes its answers to streams/<incarnation>/answers.
// New owners poll that object, at first every 300 ms and later every 2 s. A minority that reaches the
// bucket therefore makes no shard wait, even one that has all its replicas there.
//
// A witness also writes the object in a clean stop, and while no recovery takes over its entries of a
// failed owner, so that those reach the bucket and backups.
//
// The object is an envelope with the magic QANS and version 1. A missing or damaged one is no answer.
//
//   - Incarnation; number of answers: 8 bytes; uvarint.
//   - For each answer: shard, epoch: 4 bytes each.
//   - Base, end and durable point of the log; checkpoint: positions; a checkpoint.
//   - Number of witness fragments; for each its epoch, base, end and durable point: uvarint; 4 bytes and
//     three positions.
//   - Number of fragments; the fragments with their entries: uvarint; as in a segment.
package recovery
