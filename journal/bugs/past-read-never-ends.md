# A small past state could not be read after many later writes

Case `past-read-never-ends`, found by an independent model tester of the clients.

**Symptom.** An account of two records then got 600 MB of new records, or of versions of one. `export --at` and `rollback` failed with
`unavailable` at any timeout.

**Cause.** The scan loaded the value of every later row and version before it skipped it, and each attempt began again.

**Fix.** The scan reads only keys, and notes where the two values of each key are. A page then fetches those that it returns or compares,
in batches of one round of GETs. Values of different sizes need no comparison. A page with a row ends after eight rounds. In the case, the
export now takes 0.7 s, and the rollback 0.3 s.

**Cost.** A cold page can take one more round of GETs, since values follow keys. A page still reports no progress through keys that it
skips, so their number, though no longer their values' size, must fit in a timeout.

**Tests.** `TestPastReadSkipsLaterValues`.
