# Each move of a shard restarts its erasure

Open. Seed 1090002113 of the simulator found it, at `0a2061be`.

**Symptom.** A deleted account's value was still in a table after 112 s, with an erasure delay of 25 s.

**Cause.** An erasure rewrites all its tables in one commit, so a new owner begins again. A node of 30,000 bytes rewrites about one table at a time.
A plan of 55 tables was unfinished when the shard moved after 25 s, since its owner had been marked degraded. It moved back 30 s later, and by then the plan had 102 tables.
It needs moves that come more often than an erasure takes. One of [432 checkpoints](erasure-overdue-with-long-history.md) took 12 s on real nodes.

| Option | Why it was not built |
|---|---|
| Commit the tables that hold no deletion as they are finished | Not enough here. Accounts were deleted throughout, so each new plan would have rewritten those tables again |
| Store the erasure's deletions and its progress in the manifest, as a merge does | It should work. It is a new format, and changes the argument that a reported erasure is complete |

**Test.** `TestErasureOutlastsTakeovers`, which is expected to fail.
