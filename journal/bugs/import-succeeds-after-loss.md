# An import succeeds after a loss

Case `import-succeeds-after-loss`, found by an independent model tester of the clients.

**Symptom.** All nodes got SIGKILL during an import of 30,000 lines, and restarted within its timeout. It counted every line as
put and exited with 0, but about 2,500 records were missing. P1 permits the loss; the success after it is wrong.

**Cause.** The importer had no equivalent of `Rollback.CheckLosses`. From reading, the line at which a failed import said to resume was after the lost ones too.

**Fix.** The client's `LossTracker` keeps the epoch of each shard's first acknowledged write. However an import ends, it then asks each of those
shards for a later loss report, and after one says to resume from line 1. If a shard does not answer, the message names both lines: to say
"line 1" for every failover would repeat hours of work. `Backfill.CheckLosses` does the same for Go programs.

**Cost.** One request for each written shard at the end, and up to another `--timeout` if one does not serve. A loss that took none of the import's writes fails it too.

**Test.** `TestImportFailsAfterALossReport`.
