# A backup of a later version was reported as malformed

A lead of an independent model tester, who saw it with `423436e` on a backup of cluster version 4.

**Symptom.** For a snapshot whose manifest has a later format version, `restore` and `verify` said only `malformed encoding`. They did name the version of a map, a catalog or a snapshot itself.

**Cause.** `decodeSnapshot` dropped the manifest's error.

**Fix.** The message has that error, with both versions. The code is still `data_corrupt`, as for every object.

**Cost.** None.

**Test.** `TestRestoreNamesLaterVersionOfManifest`.
