# A rebuild reuses revisions

Case `rebuild-reuses-revisions`, found by an independent model tester of the operator's tools.

**Symptom.** After the runbook's rebuild, a record had the revision of its first version, and a stale `If-Match` succeeded.

**Cause.** The procedure filled an empty cluster, whose epochs start at 1.

**Fix.** It fills a second restored copy, whose [epochs exceed the original's](restores-reuse-revisions.md), and first deletes that copy's accounts.

At first only the text said so, and the commands still filled an empty cluster. They now stop unless a probe write to the destination has an epoch
far above every listed revision. They also stop unless the three cluster IDs differ: given the old cluster as the destination, they deleted its accounts.

| Rejected | Objection |
|---|---|
| One copy, from which only the intact accounts are deleted | A wrong name in the list of damaged accounts would delete the data that is to be kept |
| Start every new cluster at the clock's epoch | That is below the epochs of an original that was itself restored |
| Require that both copies list the same accounts | The commands could not be repeated without another restore |
| Make `import` refuse a line whose `revision` is above the cluster's | Copying records into an unrelated cluster is an ordinary use |

**Cost.** A second restore, one deletion for each account, and two more listings of the accounts.

**Test.** `TestRunbookRebuildKeepsDeletionsOfIntactShards`.
