# A rebuild reuses revisions

Case `rebuild-reuses-revisions`, found by an independent model tester of the operator's tools.

**Symptom.** After the runbook's rebuild, a record had the revision of its first version, and a stale `If-Match` succeeded.

**Cause.** The procedure filled an empty cluster, whose epochs start at 1.

**Fix.** It fills a second restored copy, whose [epochs exceed the original's](restores-reuse-revisions.md), and first deletes that copy's accounts.

| Rejected | Objection |
|---|---|
| One copy, from which only the intact accounts are deleted | A wrong name in the list of damaged accounts would delete the data that is to be kept |
| Start every new cluster at the clock's epoch | That is below the epochs of an original that was itself restored |

**Cost.** A second restore, and one deletion for each account.

**Test.** `TestRunbookRebuildKeepsDeletionsOfIntactShards`.
