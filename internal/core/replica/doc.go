// Package replica is the replication protocol: the logs of a node's shards, commit, and the decision
// of what to flush. It is a deterministic state machine without I/O.
//
// For each shard a process is the owner, a recovering owner, a follower, a learner, a witness, a former
// participant that still holds entries, or nothing. The cluster map alone decides which. The rules
// that make commit and recovery intersect are in package quorum.
//
// # When the owner hedges
//
// This affects only speed. Each node estimates, for each peer, the round trip that one reply in 32
// exceeds. In each situation, the owner acts as follows.
//
//   - One follower has replied, and the other is beyond its estimate, or beyond three times that of
//     the median peer: sends what that follower lacks to two witnesses.
//   - Hedges have recently added more than 1/32 to the bytes of appends: ignores that follower's own
//     estimate, and waits for three times that of the median peer.
//   - That follower is still late, or is suspected: sends new entries to the witnesses at once.
//   - An epoch has just begun, and no follower is suspected: first waits for as long as the unflushed
//     entries take at 16 MiB/s, up to 2 s.
//   - A follower lacks durable entries, which wait for its full link: hedges at once.
//   - One of the two witnesses is late too: also sends to the third.
//   - Both followers are slow but keep replying: waits, because a hedge would only spread the
//     congestion.
//
// A dead follower so doubles the traffic of its shards until the next epoch. Hedges take turns with
// appends on a full link, and a witness holds at most --buffer-limit for all its shards, apart from
// what new epochs inherit.
// qshard_replication_bytes_total counts the bytes of appends, hedges and gap fills.
//
// # Reads
//
// After a read arrives, the owner asks its followers which map version they have, and hedges that
// question like a write. A reply counts if the version is not above the owner's. One exchange with
// each peer serves all reads of an iteration of the event loop. A busy owner holds the read's view
// meanwhile, and a worker then looks it up and replies.
//
// # New followers and learners
//
// A new follower starts at the durable point, and counts for commits at once. It then fetches the
// older entries from the owner, back to the checkpoint, at up to 64 MiB/s for each node and only while
// the link has no backlog. Shards whose other follower is new too come first. If it has no memory for
// them, the owner checkpoints the shard instead. A learner gets the log in the same way before a
// planned move, but counts for nothing until an epoch names it as a replica. The next owner also
// indexes its copy, and the move waits for that unless its memory is short.
package replica
