# The runbook's list of accounts to roll back was wrong

Case `undo-deploy-drops-accounts`, found by an independent model tester of the operator's tools.

**Symptom.** Three of six accounts kept a bad deploy's write. If the first name began with U+FEFF, the account without that character lost a good post. Both runs exited with 0.

**Cause.** Under `en_US.UTF-8`, `sort -u` keeps one of all names that collate equally. The reader of the list took U+FEFF for a [byte order mark](account-list-drops-bom.md).

**Fix.** The command sorts with `LC_ALL=C`, and starts the list with an empty line.

**Cost.** None.

**Test.** `TestRunbookListsEveryAccountOfBadDeploy`.
