# Each move of a shard restarts its erasure

Fixed for the values, and for the confirmation unless deletions keep coming. Seed 1090002113 of the simulator found it, at `0a2061be`.

**Symptom.** A deleted account's value was still in a table after 112 s, with an erasure delay of 25 s.

**Cause.** An erasure rewrites all its tables in one commit, so a new owner begins again. A node of 30,000 bytes rewrites about one table at a time.
A plan of 55 tables was unfinished when the shard moved after 25 s, since its owner had been marked degraded. It moved back 30 s later, and by then the plan had 102 tables.
It needs moves that come more often than an erasure takes. One of [432 checkpoints](erasure-overdue-with-long-history.md) took 12 s on real nodes.

**Fix.** An owner that inherits an unfinished erasure commits it in parts, with no new format. A part has only tables whose rewrite keeps every deletion: those of the history, a whole interval at a time, and current ones
without a deletion. So it removes only bytes that are hidden already, as a merge does. The last part has the rest, and alone raises `ErasedIndex`, so the argument that a reported erasure is complete stays as it was.
The next owner's plan lacks the finished tables. The first part ends after 30 s or a phase of the erasure delay, and each further one takes twice as long.

| Step | Result with 61 tables, and requests of up to 1 s |
|---|---|
| The part's time counted from the start of the plan | The plan used it up. Each owner of 10 s committed one table, and the value stayed for over 5 minutes |
| **It counts from the second step** | The value is gone after 27 owners of 10 s |
| Tables in the manifest's order | With a further deletion under each owner of 20 s, each rewrote the same first tables, and the value stayed |
| **Tables with the oldest deletion first** | The value goes |

**Cost.** An inherited erasure takes one more commit for each doubling of its duration.

**What remains.** If each owner also gets a new deletion that touches most tables, no plan is ever finished. The values go in the order of their deletions, but the names stay, and no erasure is confirmed until an owner lasts.
A part cannot raise `ErasedIndex` to the oldest deletion that remains: a merged table records only an account's last deletion, so an earlier one may still hide rows. Storing the erasure's target in the manifest, and keeping merges from crossing it,
should work. That needs a new format, and was not built.

**A changed test.** `TestEveryManifestRetainsAndErasesHistory` required that the history is erased exactly through `ErasedIndex`. It failed in a build that ends a part after every step. It now also accepts an interval
that lacks all writes before a later checkpointed deletion of an account, but not only some of them.

**Tests.** `TestErasureOutlastsTakeovers`. `TestErasureOutlastsTakeoversAndLaterDeletions` requires that the value goes, and is expected to fail for the confirmation.
