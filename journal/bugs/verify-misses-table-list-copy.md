# `verify` reported no problem for a lost or damaged copy of a table list

**Found by** an independent model tester, in the change that stores each table list twice.

**Symptom.** With either copy deleted or overwritten in a stopped cluster, `verify` exited with 0. The operator learned nothing of what damages the bucket.

**Cause.** It relied on the manifest's load, which falls back to the mirror silently and never reads the mirror of an intact list.

**Fix.** It reads every copy. As for a table, a missing one counts only if a later read of the manifest still names it.

**Cost.** Two more GETs for each shard with a list.

**Test.** `TestVerifyReportsEitherCopyOfTableList`.
