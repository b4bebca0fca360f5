# One corrupt shard prevented the export of all others

Case `export-all-stops-at-corrupt-shard`, found by an independent model tester of backups and upgrades.

**Symptom.** With one of 16 manifests lost, `export --all` and `accounts` printed nothing. The runbook's last repair needs that export.

**Cause.** The listing dropped its page at the first shard that failed. The exporter dropped its read-ahead at a failed listing, and stopped
at the first damaged account.

**Fix.** The iterators over accounts, in both clients, pass a corrupt shard and give `data_corrupt` at their end. The exporter writes all that
was listed, reports each damaged account, and exits with 1. A single page, as over HTTP, still fails: it cannot say that it is incomplete.
There is no cost.

**Tests.** `TestExportAndAccountsContinueAfterCorruption`, and "an iteration over accounts reports a corrupt shard after all others" in
`iteration.test.ts`.
