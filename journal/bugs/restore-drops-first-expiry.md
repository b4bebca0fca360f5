# A restored cluster with expiring records failed `verify`

Found by an independent model tester of the operator's tools.

**Symptom.** After the restore of a long log with an expiring record, `verify` called its table damaged, and `backup` skipped the shard.

**Cause.** A restore wrote such a log as tables of format 3, whose manifest entry has no first expiry. It also left out the seekable versions and the marks of expiries, although the new cluster has the newest version.

**Fix.** It writes the newest format, under other table numbers, and replaces the manifest that an interrupted run of an earlier release has stored. The check accepts a table before format 4 without a first expiry, so
clusters that are already restored pass.

**Cost.** None.

**Tests.** `TestLongLogIsRestoredAsTables` and `TestFirstExpiryIsRequiredOnlyOfFormatThatStoresIt`.

**The same in the encoder.** `FuzzDecode` later found that a manifest without a table of format 4 dropped an older table's first expiry. Such a table now selects
format 4 for its manifest. Refusing it in the decoder would have refused stored data. The input is in the fuzzer's corpus.
