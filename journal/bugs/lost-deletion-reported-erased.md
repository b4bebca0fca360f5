# A lost deletion is reported as erased

Case `lost-deletion-reported-erased`, found by an independent model tester of the operator's tools.

**Symptom.** All nodes were killed between a deletion's acknowledgement and its flush. After the restart `delete-account --wait-erased` exited with 0, and the account was
readable. A cluster restored from a backup older than the deletion gave the same answer.

**Cause.** The owner compared only the deletion's log index with the erased index. A later epoch reuses that index.

**Fix.** Before it confirms, the owner searches its tables for a row of the account that is not after the deletion's revision (`compaction.RowSearch`), and answers
`not_found` if there is one. An account that is absent from the current tables, or a table that records the erased deletion, ends the search at the metadata. Loss reports
would not do: they are trimmed, and a restore makes none.

**Cost.** The last poll reads the metadata of the tables that cover the account. If the account was written again and no table records its deletion any more, it reads the
account's keys, [once](erasure-check-scans-new-data.md).

**Limit.** If a lost deletion is repeated, ask with the new revision. By reading, the old one is confirmed once the manifest is free of the account, which can precede the
DELETE of the replaced tables.

**Test.** `TestOnlyDeletionInLogIsReportedErased`.
