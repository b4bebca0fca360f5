# A read fails after four restarts by merges

Bug `read-fails-after-merges`, recorded by the project from simulator runs; see [simulation.md](../decisions/simulation.md).

**Symptom.** A slow read of a shard with frequent merges failed before its timeout.

**Cause.** A read starts again when a merge has deleted one of its tables, and it did so at most four times.

**Fix.** Only the read's timeout bounds the restarts. They cannot spin, because each follows a load of the manifest, and a missing table that the manifest still names is corruption.

**Cost.** Such a read makes more GETs. One that every merge overtakes until its timeout still fails, with `unavailable`.

**Test.** `TestReadRestartsAfterMergesUntilItsTimeout`.
