# Three faults of the bucket bring erased bytes back

Documented limits of [expiring PUTs](../decisions/expiring-puts.md), which an independent model review listed as a bug. It is fixed for what a resumed process flushes, and cannot be for a PUT that has left its sender.

**Symptom.** After a confirmed erasure, a delayed PUT or a resumed process stores the account again, until a periodic listing deletes that object.

| Fault | Why it seemed that no sender can prevent it |
|---|---|
| The store accepts expired PUTs | The request has left its sender. A store can refuse it only by its expiry, its credentials, or a condition on its own key. The reply names `late_puts` |
| The bucket's clock steps back | The same: the request's expiry is valid again, and the confirmation has already been given |
| The map is missing | A resumed process has the same inputs whether it holds an erased write or the last copy of an acknowledged one. It flushes, because a loss is worse |

**Fix.** Two of those arguments were wrong for a resumed process.

- It has a clock of its own. A permit now also ends when its remaining time has passed on the monotonic clock, so a step of the bucket's clock does not revive it.
- The manifests are an input too. An erasure of its entries needs a checkpoint in a later epoch. Before a segment goes without an expiry, its writer reads the manifest of each of its shards, and zeroes the fragments of earlier epochs than the checkpoint's.

**Cost.** During a fault of the map, a flush that has outlasted its permit first waits for a GET of each of its shards' manifests. If one fails, those entries are flushed as before.

**Why the rest has no fix.** Take a PUT that has left a sender which then crashes. In one run it arrives at once, and must be applied, since it may be the flush of an acknowledged write. In the other it is delayed past the erasure, and the bucket's clock steps back
to the same date, or the store ignores expiries. The store gets the same bytes at the same date, and the key is absent in both runs. So it applies both, and no node acts in between.
Likewise, a resumed process that finds neither the map nor the manifest has the inputs of a run in which its entries are the last copy. A witness's stored answers have no check of the manifests.

| Option | Objection |
|---|---|
| Keep an empty object under every key that a late PUT may have, so that its condition fails | A stream's slots and an owner's table numbers have no known end, and the objects could never be deleted |
| Without a map, hold the flush until the repair | It leaves acknowledged writes in memory only, for as long as an operator takes |
| Encrypt each object with a key that an erasure destroys | The bytes would return, but be unreadable. It changes every stored format, and makes the loss of a key the loss of a shard |

**Tests.** `TestScenarioErasureOutlastsFaultOfBucket` and `TestExpiredPermitStaysExpiredWhenDateFalls`. `TestScenarioErasureOutlastsStepOfClockBeforeLatePut` is expected to fail.
`TestScenarioOwnerAloneReportsErasureAndNamesIgnoredExpiry` covers the first fault's reply.
