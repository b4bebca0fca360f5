# A list of accounts lost U+FEFF from its first name

Case `account-list-drops-bom`, found by an independent model tester of the operator's tools, and also while fixing `blank-account-name-skipped`.

**Symptom.** The first name from `qshard accounts` began with U+FEFF. `rollback --accounts` rolled back the account without that character,
which was not listed, and exited with 0.

**Cause.** The reader of the file took the character for a byte order mark.

**Fix.** `qshard accounts` prints an empty line before such a first name; a second mark [failed](rebuild-drops-bom-account.md). The reader still removes a mark, because editors add them.

**Cost.** A list from another source must protect such a first name itself, with a byte order mark or an empty first line.

**Test.** `TestAccountFileKeepsEveryListedName`.
