# An export of a past time reported a loss after a clean restart

Case `small-cases export-false-loss`, found by an independent model tester who followed the other testers' leads.

**Symptom.** All nodes stopped cleanly and started during `export --at`. It failed with "has reported a loss", but there was no loss report.

**Cause.** Both clients compared the shard's loss epoch before and after, and a cold start raises that too.

**Fix.** If it has risen, they read the shard's change stream with the earlier loss epoch. Only a loss report or an expired cursor, as from
an earlier bucket copy, fails the export. The scripted node of `TestPastExportIsNeverTornByLoss` now also answers that read, with its report.

**Cost.** A few more requests, only after a cold start or a loss.

**Tests.** `TestPastExportOutlastsCleanColdStart`, and "a past export fails after a loss report, but not after a clean cold start" in
`iteration.test.ts`.
