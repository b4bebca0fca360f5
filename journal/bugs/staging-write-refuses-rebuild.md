# The rebuild refused a correct copy, and accepted a partial one

Case `staging-write-refuses-rebuild`, found by an independent model tester of [the check of the destination](rebuild-reuses-revisions.md), which caused the refusal.

| Symptom | Cause | Fix |
|---|---|---|
| After one write to the staging copy, the runbook's commands refused a restored destination | The staging copy's own epochs counted as the old cluster's | A probe write tells them apart. The backup's epochs still count, since damage can hide them in the old cluster |
| The commands exited with 0 after a failed export or listing | Their exit codes were ignored, because `not_found` and `data_corrupt` are expected | Any other failure stops them |
| A corrupt shard's accounts that were created since the backup vanished without a word | Neither cluster can list them | The commands end with a warning. The names cannot be recovered |

**Cost.** One write to the staging copy, and two listings on the local disk.

**Test.** `TestRunbookRebuildKeepsDeletionsOfIntactShards`.
