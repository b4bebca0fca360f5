# An import succeeds after a loss

Case `import-succeeds-after-loss`, found by an independent model tester of the clients.

**Symptom.** All nodes got SIGKILL during an import of 30,000 lines, and restarted within its timeout. It counted every line as
put and exited with 0, but about 2,500 records were missing. P1 permits the loss; the success after it is wrong.

**Cause.** The importer has no equivalent of `Rollback.CheckLosses`. From reading, the line at which a failed import says to resume is after the lost ones too.

**Open.** No fix has been tried.
