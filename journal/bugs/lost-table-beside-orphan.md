# A lost table beside an orphan stops a shard's writes

Recorded by the project when it designed the [checks of a manifest](../decisions/absent-objects.md). **Fixed,** for the outputs of merges from cluster version 6 on.

**Symptom.** An owner dies between a checkpoint's table and its manifest, and the bucket loses an older table. The next owner refused writes to all
accounts of the shard with `data_corrupt`, until the table was restored. A lost table alone fails only the reads that need it.

**Cause.** A manifest from before a merge gives a similar listing: one of its tables is missing, and another is unreferenced.
`TableAudit.CheckManifest` took every unreferenced table for that merge's output.

**Fix.** A checkpoint replaces no table, and its tables now say so in their names: their numbers begin at 10^12. Tables of an epoch before the manifest's
cannot come from a later version either. Neither kind counts as evidence any more.

**Cost.** Up to five more bytes for such a table in a manifest. Every release reads these numbers.

**Merges.** An unreferenced output of a merge still stopped the writes, as did an earlier release's checkpoint. The refusal loses nothing, whereas an owner that builds on an old
manifest would delete the merge's output. If that merge rewrote only the lost table, both cases have the same objects, so no reader can tell them apart.

**Why no rule for the formats of version 5 fixes it.** Take two runs. In both, manifest M names table T, and a merge rewrites T as U. In the first, the owner dies before its swap, and the bucket loses T. In the second, the swap succeeds, T is deleted,
and the bucket rolls the manifest back to M. Both end with M and U, byte for byte, so an owner acts alike in both. If it accepts writes, it must checkpoint them or fill its memory, and a checkpoint builds on M. In the second run that forks the manifest:
restoring the newest version then drops those writes, and keeping the fork drops T's records, although U has them. Refusing loses nothing in either run.
This does not exclude a new format. If U described the whole change that its merge makes to the manifest, an owner could apply that change in both runs. That was not built.

**Failed: a marker before each deletion.** A prototype stored an object named after the manifest's sequence beside the tables, and counted an orphan only beside a marker of a later sequence. The shard then took writes.
But if the bucket rolled the manifest back and also lost the markers, the next owner deleted the merge's output, the only copy of its records. Today that shard stops, and can be repaired. A plain copy of a live bucket can miss a marker likewise.

**Second fix: markers that replace each other.** An owner stores a marker before each DELETE of committed tables, and deletes the earlier markers in that DELETE. A shard without any gets one beside its next merge.
An orphan is harmless only if the listing has a marker and none is later than the manifest, so the loss of the markers gives the earlier refusal. To be mistaken, an owner needs a rollback,
the loss of the newest marker and the return of a deleted one. Markers sort after the tables, so a copy of a live bucket in key order meets them last.

The first version took a marker's epoch from the ownership. An ownership can continue in a later epoch, so it stored markers of versions that never existed. The simulator's check of deletions failed in 10 of 218 seeds.

**Cost.** One PUT and one GET of one byte for each shard in a DELETE. A busy shard has at most one DELETE for each commit, which itself takes two PUTs or more. An erasure takes two more requests in sequence.
The next owner now deletes the orphan, which may have a copy of the lost table's records. No tool could read those from it.

**Rejected.** Comparing the orphan's revisions with those of the lost table would accept an old manifest whenever later writes had replaced all rows of that table.
Requiring all of a merge's inputs to be missing fails too: the history retains some, and a DELETE can apply in part. Taking writes while keeping the orphan would fork the manifest, so that
restoring the newest version would lose them.

**Tests.** `TestLostTableBesideOrphanStopsNoWrite` and `TestLostTableBesideOrphanOfMergeStopsNoWrite` in the simulator, which check that no write is missing after the repair.
`TestLostTableBesideOrphanOfMergeIsNoRollback`, `TestRollbackWithLossOfMarkersLosesNoTable` and `TestOwnersLeaveOneMarkerFromVersion6On`.
