# A rewrite of the heads fails on every retry

Case `heads-rewrite-invalid-manifest`, found by an independent model tester of the storage engine.

**Symptom.** After values of over 64 KiB were overwritten, each rewrite of the heads produced an invalid manifest. Each failure stopped the shard's merges and erasures
for up to a minute.

**Cause.** A cutoff row is named as the successor of the record that it stands for. A step could end at such a row of the previous heads, and then turn its own last
record into the same row, so two tables overlapped. Erasures shared their retry time with merges.

**Fix.** No step or key range ends at a name that may be a cutoff row's; the boundary moves just past it. Erasures have their own retry time. No cost is known.

**Test.** `TestRefreshKeepsRecordAndItsCutoffInOneStep`.
