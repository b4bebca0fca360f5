# Fencing stale owners

## Problem

A paused owner can wake at any time. It must not acknowledge a write, serve a stale read, or replace flushed data.
Clocks may not be part of the argument.

## What the family does

We read vlRelay's `docs/quorum.md` and SlateDB's RFC 0026. The rest is from a survey.

| Fence | Used by | Why not, or how we use it |
|---|---|---|
| Lease in the bucket | celld, vlpds | A slow bucket stops every node, and it relies on clocks. Rejected. |
| Manifest CAS at takeover and at each flush | vlRelay | With 4,096 shards that is 68 more GETs and PUTs in each failover. We use it only for checkpoints. |
| Epoch in the key | Neon, AutoMQ | A stale PUT replaces nothing. Our segments are keyed by incarnation, and tables by epoch. |
| Fence object in the next slot | SlateDB, vlpds | Our seal. SlateDB lost data when collection freed the slot, and added a boundary file; our lower bound is the same idea. |
| Seal the replicas | BookKeeper, Vertical Paxos | A replica adopts the new map before it answers. This is the only fence on the failover path. |

## Decision

Three things need three fences.

1. **Memory.** Every message carries its epoch, and a process drops any that is not its current one.
2. **Reads.** A read is answered only after followers confirm the epoch. The confirmation is an append without
   entries, so it shares the write path's batching, retransmission and commit rule.
3. **Bucket.** Runs name their predecessor, so stale segments are duplicates or off the chain. Manifests carry the
   writer's epoch. A seal is needed only when both members of a commit pair are dead.

SlateDB's writer rereads the boundary after each PUT. Ours does not need to: segments are only deleted by their own
writer or once checkpoints cover all of them, and seals are never deleted. The reader does the recheck instead, once a
recovery.

## Holes that we found in the starting design

- **A failed condition was not final.** A client that times out, retries, and gets `condition_failed` is told that the
  write was not applied. The first copy may still sit in a socket, and apply later when the condition has become true.
  The owner now logs a rejection entry under the request ID. Logging only for flagged retries would save an entry of 45
  bytes, but adds a second path and trusts the client's flag.
- **A lost segment looked like the end of the stream.** A recovery would seal at the gap and silently drop everything
  after it. Each segment now records how long a prefix its writer knew to be stored, and a gap below that is
  `data_corrupt`.
- **A deleted map looked like a new cluster**, which would answer "not found" for every record. Creation now fails if
  the bucket holds streams or shards.
- **A delayed join could kill its own successor.** "A new process holds this ID and port" has no order if join messages
  are reordered. The joiner now names the incarnations that it replaces, taken from a map that it held while holding
  the port.
- **An advertised address proves nothing** behind a proxy or a name. The proof uses the address that the process is
  bound to.
