# `/readyz` of an idle cluster is polled every 6.5 s

Case `sparse-readyz-false-503`, found by an independent model tester of the fixes to status. It was a regression from `bfcf4f5`.

**Symptom.** With a bucket of 50 to 500 ms, one request in 12 got a false 503.

**First cause.** Readiness [awaits the probes of all nodes](ready-while-node-lacks-bucket.md) for 650 ms. A node started its probe on
one tick and reported the answer on another, which took up to 100 ms of the 150 that such a bucket leaves.

**Fix.** A node probes as soon as it is asked, and reports as soon as it has the answer. It sends no more probes than before.
A probe that takes over 650 ms after a fast one still gives a 503, since readiness is then unknown.

**Second cause.** After that fix, 24 real processes still gave 4 false answers in 16, all among the first nine after the bucket had slowed.
The probe is a PUT whose condition cannot hold. If it was hedged, `runHedged` took its refusal for the effect of the other attempt, and waited
for that one too, for 200 ms or more. So the hedge made the probe slower than any single request.

**Fix.** A PUT with `bucket.UnmatchedETag` ends at its first refusal. In one run, none of 24 requests failed, and the slowest took 549 ms. No cost is known.

**Wrong guesses.** The first test read the status without waiting for any probe, so it failed with and without the bug. Two
replacements that delayed tasks, by 50 and 70 ms, passed with and without it. The remaining failures were put down to shared processors,
but those were 90% idle. The simulator could not show them, since it has no S3 client.

**Tests.** `TestSparselyPolledClusterIsReady`, with a bucket that takes up to 630 ms, and `TestHedgedPutThatCannotMatchEndsAtFirstRefusal`.
