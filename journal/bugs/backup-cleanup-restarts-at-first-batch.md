# A backup's cleanup restarted at its first batch

Case `backup-cleanup-restarts-at-first-batch`, found by an independent model tester of the operator's tools.

**Symptom.** With throttling and 10% of errors, `backup` exited with 1 and left over half of 16,144 expired objects, and so the erased accounts in them.

**Cause.** A delete of many keys ended at its first failed batch, and each retry began at the first key. All batches of one attempt had to succeed.

**Fix.** Each batch after the first is retried by itself, as a listing's pages are. Nodes delete through the same code.

**Cost.** None.

**Test.** `TestDeleteResumesAtTheBatchThatFailed`.
