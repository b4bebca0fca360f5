# The runbook's rebuild dropped accounts without records

A lead of an independent model tester.

**Symptom.** After "Rebuild a damaged cluster", an account whose records had all been deleted was absent from `accounts`, even on an intact shard. An account exists until it is deleted.

**Cause.** The commands delete all accounts of the new cluster and import an export, which has no line for such an account.

**Fix.** Before the import, they create each account that the old cluster lists, and each damaged one that the backup has, by deleting an absent record.
The export format is unchanged, since it promises only records.

**Cost.** One more write for each account, and one more listing of both sources.

**Test.** `TestRunbookRebuildKeepsDeletionsOfIntactShards`.

**A bug of the fix.** It also created, without records, a damaged account that the backup lacks. An independent model tester of the fix found that (case `rebuild-creates-lost-account`).
The commands now leave the damaged names out of the old cluster's list, which `TestRunbookRebuildCreatesNoDamagedAccountThatBackupLacks` checks.
