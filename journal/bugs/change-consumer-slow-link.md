# On a slow link, a consumer never passed a large write

Case `change-consumer-slow-link`, found by an independent model tester of the TypeScript client.

**Symptom.** At 8 Mbit/s, both clients downloaded a write of 4 MB again and again.

**Cause.** Each request for changes had a fixed deadline of 3 s beyond its wait.

**Fix.** After that time, a request ends only once its connection has had no input for 3 s. The deadline could not simply go, because
nothing else watches a long poll. The caller's own timeout still bounds a page.

**Cost.** None.

**Tests.** `TestLargeChangeArrivesOverSlowLink`, and `changes.test.ts`.
