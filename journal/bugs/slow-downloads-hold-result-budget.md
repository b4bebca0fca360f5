# Slow HTTP readers blocked all large results

Found by a model that read the code, and shown by a test of the gateway.

**Symptom.** A client that took 64 KiB every 10 s kept 4 MiB of the result budget for over 10 minutes. A few of them make every other result over 64 KiB fail with 503.

**Cause.** Only each chunk had a timeout, and the share had none.

**Fix.** As for uploads: after 30 s, the reply is aborted at its next chunk if another request waits for the budget, or has been refused since the share was taken.

**Cost.** On a node whose budget is exhausted, a client that needs over 30 s for one value or page gets a truncated reply, which HTTP reports as an error.

**Test.** `TestSlowDownloadEndsOnlyIfItsMemoryIsNeeded`.
