# Each write restarted the read of a wait

Found by an independent model tester of the fix for [a revision that precedes an expiry](revision-precedes-expiry.md), before any release.

**Symptom.** On an account with 1.5 million keys, expiring sessions and 50 puts a second, every waiting read gave 503, and so did the plain reads after it.

**Cause.** A write woke the wait even during its read, whose result was then dropped. That was harmless while a written account's revision was always in memory.
Now it can need a scan, so each write added a scan and none counted.

**Fix.** A write during the read only marks the wait. A result that ends the wait is answered, and any other wakes a marked wait. Each write then visits the account's waits that are reading.

**Test.** `TestWritesDoNotRestartPendingReadOfWait`.
