# Three faults of the bucket bring erased bytes back

Documented limits of [expiring PUTs](../decisions/expiring-puts.md), which an independent model review listed as a bug. It is open.

**Symptom.** After a confirmed erasure, a delayed PUT or a resumed process stores the account again, until a periodic listing deletes that object.

| Fault | Why no sender can prevent it |
|---|---|
| The store accepts expired PUTs | The request has left its sender. A store can refuse it only by its expiry, its credentials, or a condition on its own key. The reply names `late_puts` |
| The bucket's clock steps back | The same: the request's expiry is valid again, and the confirmation has already been given |
| The map is missing | A resumed process has the same inputs whether it holds an erased write or the last copy of an acknowledged one. It flushes, because a loss is worse |

**Options.** None was built.

| Option | Objection |
|---|---|
| Keep an empty object under every key that a late PUT may have, so that its condition fails | A stream's slots and an owner's table numbers have no known end, and the objects could never be deleted |
| Without a map, hold the flush until the repair | It fixes the third fault, but leaves acknowledged writes in memory only, for as long as an operator takes |
| Without a map, take the permit from the shard's manifest | It narrows the third fault. An emptied bucket has no manifest either |
| Encrypt each object with a key that an erasure destroys | It would cover all three, since late bytes are unreadable. It changes every stored format, and makes the loss of a key the loss of a shard |

**Test.** `TestScenarioErasureOutlastsFaultOfBucket` is expected to fail, for the clock and for the map. `TestScenarioOwnerAloneReportsErasureAndNamesIgnoredExpiry` covers the first fault's reply.
