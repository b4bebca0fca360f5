# The saved copy of a manifest kept erased keys

Case `lead-cases manifest-copy-keeps-erased-keys`, from a lead of an independent model tester of the operator's tools.

**Symptom.** After a confirmed erasure, `shards/0/manifest.1-1` had the account's record key.

**Cause.** A manifest has each table's first and last key. An owner saves its own when the stored one is damaged, and only an operator deleted that copy. Its PUT did not expire either.

**Fix.** The search for orphans and the check of an erasure list the shard's whole prefix. The search deletes the copies of versions before the owner's, and the check is pending while there is one.
An erasure always commits a later version. The PUT has the expiry of the moment at which the owner took the manifest.

Deleting the copy at the repair was rejected: if the same version is lost again, a delayed DELETE would remove the only one left. It would also miss the copies of earlier owners.

**Cost.** No further LIST, and one DELETE.

**Table lists.** The same lead named them. A list is dropped with any of its tables, is collected and checked under a table's key, and its PUT expires, so it needs no change. `TestErasureRemovesNameFromTableList` covers that.

**Test.** `TestErasureRemovesCopyOfManifest`.
