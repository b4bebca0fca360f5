# A lost table beside an orphan stops a shard's writes

Recorded by the project when it designed the [checks of a manifest](../decisions/absent-objects.md). **Fixed, except for the outputs of merges.**

**Symptom.** An owner dies between a checkpoint's table and its manifest, and the bucket loses an older table. The next owner refused writes to all
accounts of the shard with `data_corrupt`, until the table was restored. A lost table alone fails only the reads that need it.

**Cause.** A manifest from before a merge gives a similar listing: one of its tables is missing, and another is unreferenced.
`TableAudit.CheckManifest` took every unreferenced table for that merge's output.

**Fix.** A checkpoint replaces no table, and its tables now say so in their names: their numbers begin at 10^12. Tables of an epoch before the manifest's
cannot come from a later version either. Neither kind counts as evidence any more.

**Cost.** Up to five more bytes for such a table in a manifest. Every release reads these numbers.

**Open.** An unreferenced output of a merge still stops the writes, as does an earlier release's checkpoint. The refusal loses nothing, whereas an owner that builds on an old
manifest would delete the merge's output. If that merge rewrote only the lost table, both cases have the same objects, so no reader can tell them apart.

**Why no rule for the present formats fixes it.** Take two runs. In both, manifest M names table T, and a merge rewrites T as U. In the first, the owner dies before its swap, and the bucket loses T. In the second, the swap succeeds, T is deleted,
and the bucket rolls the manifest back to M. Both end with M and U, byte for byte, so an owner acts alike in both. If it accepts writes, it must checkpoint them or fill its memory, and a checkpoint builds on M. In the second run that forks the manifest:
restoring the newest version then drops those writes, and keeping the fork drops T's records, although U has them. Refusing loses nothing in either run.
This does not exclude a new format. If U described the whole change that its merge makes to the manifest, an owner could apply that change in both runs. That was not built.

**Failed: a marker before each deletion.** A prototype stored an object named after the manifest's sequence beside the tables, and counted an orphan only beside a marker of a later sequence. The shard then took writes.
But if the bucket rolled the manifest back and also lost the markers, the next owner deleted the merge's output, the only copy of its records. Today that shard stops, and can be repaired. A plain copy of a live bucket can miss a marker likewise.
To be safe, an owner would have to require an earlier marker too, so each shard would need one before its first merge, also after an upgrade and a restore. That was not built. It would cost a further PUT for each merge and each expiry of history.

**Rejected.** Comparing the orphan's revisions with those of the lost table would accept an old manifest whenever later writes had replaced all rows of that table.
Requiring all of a merge's inputs to be missing fails too: the history retains some, and a DELETE can apply in part. Taking writes while keeping the orphan would fork the manifest, so that
restoring the newest version would lose them.

**Tests.** `TestLostTableBesideOrphanStopsNoWrite` in the simulator. `TestLostTableBesideOrphanOfMergeStopsNoWrite` is expected to fail. Both check that no write is missing after the repair.
