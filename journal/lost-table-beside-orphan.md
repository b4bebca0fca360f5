# A lost table beside an orphan stops a shard's writes

**Open.** Recorded by the project when it designed the [checks of a manifest](absent-objects.md).

**Symptom.** An owner dies between a checkpoint's table and its manifest, and the bucket loses an older table. The next owner refuses writes to all
accounts of the shard with `data_corrupt`, until the table is restored. A lost table alone fails only the reads that need it.

**Cause.** A manifest from before a merge gives the same listing: one of its tables is missing, and another is unreferenced.
`TableAudit.CheckManifest` takes both for that.

**Why it stays.** The refusal loses nothing, whereas an owner that builds on an old manifest would delete the merge's output. Telling them apart needs
evidence of what each unreferenced table replaced. That was not attempted.

**Test.** `TestLostTableBesideOrphanStopsNoWrite` in the simulator, expected to fail. It also checks that no write is missing after the repair.
