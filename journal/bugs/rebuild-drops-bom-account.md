# The runbook's rebuild dropped an account that starts with U+FEFF

Case `rebuild-drops-bom-account`, found by an independent model tester of the operator's tools.

**Symptom.** The rebuild exited with 0, and the new cluster lacked the account.

**Cause.** As the first name of `damaged.txt` it lost the character. As the first of the old cluster it got a [second one](account-list-drops-bom.md), which stayed because the list was appended to another.
The commands tolerate `not_found`.

**Fix.** `qshard accounts` protects such a name with an empty line, which is harmless at any position. The commands start their own lists with one.

**Cost.** None.

**Tests.** `TestAccountFileKeepsEveryListedName` and `TestRunbookRebuildKeepsNameWithByteOrderMark`.
