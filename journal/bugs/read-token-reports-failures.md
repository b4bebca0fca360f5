# A read token could report failed writes

`read-token-reports-failures` was seen by an independent model tester.

**Symptom.** A client with a read token could raise the critical `requests_failing`, even for writes.

**Cause.** Clients report their failed calls, and any report needed only the read permission.

**Fix.** A report with failed writes needs the write permission. There is no cost.

Failed reads still count, and can raise the problem. That is its purpose: only a reader sees its own timeouts, and no node can verify them. The problem blocks no stop,
and ends 5 s after the reports.

**Test.** `TestReportOfFailedCallsNeedsTheirPermission`.
