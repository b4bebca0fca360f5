# A degraded owner took a small successor beyond its limit

Seed 1000000440 at `c4d1d41a`, found by `TestSeeds`.

**Symptom.** 15 s after a series of restarts, a node with a fifteenth of the weight owned 3 of 16 shards, against a limit of 2.

**Cause.** Another node had been marked degraded, and its successors took its shards up to the limit for failovers, which is one above the target's for so small a share.

**Fix.** A degraded owner still serves, so its shards move only within the target's limit of 1.75 times a share, rounded up. It can therefore keep a shard more for each small successor.
Why that node was marked degraded is not traced.

**Test.** `TestDegradedOwnerOverloadsNoSuccessor`.
