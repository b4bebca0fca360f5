# `/readyz` of an idle cluster is polled every 6.5 s

Case `sparse-readyz-false-503`, found by an independent model tester of the fixes to status. It is a regression from `bfcf4f5`.

**Symptom.** One request in 12 got a false 503.

**Cause, from reading.** Readiness now [awaits the probes of all nodes](ready-while-node-lacks-bucket.md), but `ConfirmationTimeout` is still 650 ms.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestSparselyPolledClusterIsReady` is expected to fail.
