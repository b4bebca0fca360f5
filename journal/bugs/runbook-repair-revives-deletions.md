# The runbook's last repair brought back deleted data

Case `runbook-repair-revives-deletions`, found by an independent model tester of the operator's tools.

**Symptom.** For an object without another copy, the runbook said to restore the backup and import into it what the old cluster still exports. Every record and
account that was deleted since the backup came back, in the healthy shards too.

**Cause.** An export has only puts.

**Fix.** The procedure now fills an empty cluster, and takes from the backup only the accounts for which the old cluster gives `data_corrupt`. Their later
deletions are in the lost object, so nothing can keep those.

**Cost.** A third cluster, and a second export of the old one.

**Test.** `TestRunbookRebuildKeepsDeletionsOfIntactShards` runs the runbook's commands as they are written.
