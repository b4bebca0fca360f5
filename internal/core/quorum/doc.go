// Package quorum holds the two rules whose intersection is the safety argument: which processes
// must hold an entry before it commits, and which must answer before a new epoch starts.
//
// A process answers a new owner only after it has adopted the new epoch, and from then on takes no
// part in older ones. Every set that satisfies Commit meets every set that Assess finds Complete,
// so the answers contain every committed entry and the old epoch can commit no more.
//
// # Rules
//
// F1 and F2 are the indexes that the followers have acknowledged in the current epoch.
// internal/testing/mutate removes each rule in turn, and fails unless a test notices.
//
//  1. An entry commits on the sets in docs/internals/architecture.md. Nothing commits before the epoch's start
//     entry does. The same sets confirm a read.
//  2. A witness's fragment starts after max(durable point, min(F1, F2, commit index)), its base.
//  3. A witness keeps one contiguous fragment for each epoch, apart from any log of its own, until that
//     epoch is superseded. It refuses a gap and drops entries through the base, but an emptied fragment
//     still reports its end. A full witness refuses.
//  4. A process that has adopted a later epoch stores and confirms nothing for an earlier one.
//  5. A new owner needs the answers in docs/internals/architecture.md.
//  6. One follower's answer or clean seal, and the sealed streams of a dead pair, suffice only once every witness
//     has answered or is dead, or if one of the pair stopped cleanly. Three crashed replicas need no witness.
//  7. A witness's fragment counts as a log end if it links: a durable point, a known log or another linked fragment
//     reaches its base. It always does with the answer or clean seal of a follower of its configuration, and
//     otherwise not beyond a reported loss. With such an answer, it counts only up to a reported loss,
//     unless a log passes that. So a recovery reads the dead replicas' streams before it gives up such entries.
//  8. If the entries up to the highest end cannot be fetched, the recovery discards all answers and
//     starts again.
//  9. An owner goes on serving into the next epoch if no other epoch was active in between. It forgets
//     all acknowledgements.
//  10. A stored answer holds the log's end, the durable point and the witness fragments with their entries.
//     It is written only after the log that it describes is flushed.
//  11. It counts only for the epochs below the one that its writer had adopted.
//  12. A witness never flushes a fragment. Its entries enter a stream only through the log of a new owner
//     that has chosen its end, and holds all entries from a durable point to that end.
//  13. The answer stays until the epochs that it covers are superseded, or its writer is up again. A witness
//     that is up keeps one while it holds overdue entries of a failed owner.
//  14. A process that stops as a witness of an unsuperseded epoch stores its answers before its seal, also for the
//     current epochs. Before a recovery waits or accepts a loss, it reads those of the witnesses that do not reply.
//  15. A replica that stopped cleanly stands for its pair, even if the other is silent. A follower's clean seal
//     counts, here and in rules 6 and 7, only with the owner's stream, sealed or read after that seal.
package quorum
