# The change stream took a user's delete for a backfill's marker

Case `marker-collection-drops-delete`, found by an independent model tester of the clients. [Hiding the markers](resumed-import-keeps-deleted-account.md) caused it.

**Symptom.** A batch deleted a record of the collection `$qshard.import` and put another. The change had only the put.

**Cause.** `EncodeAsChange` dropped the first delete in that collection from any write.

**Fix.** It drops only a last operation with a marker's key, from a write with `IfUnchangedAfter`, which the public API cannot set.
A rollback sets it too, so users must still store no key of a marker's form there.

**Cost.** None.

**Test.** `TestChangeOmitsMarkerOfBackfill`, whose markers now have the form, position and condition of real ones.
