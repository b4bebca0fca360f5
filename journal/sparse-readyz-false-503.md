# `/readyz` of an idle cluster is polled every 6.5 s

Case `sparse-readyz-false-503`, found by an independent model tester of the fixes to status. It is a regression from `bfcf4f5`.

**Symptom.** With a bucket of 50 to 500 ms, one request in 12 got a false 503.

**One cause.** Readiness [awaits the probes of all nodes](ready-while-node-lacks-bucket.md) for 650 ms. A node started its probe on
one tick and reported the answer on another, which took up to 100 ms of the 150 that such a bucket leaves.

**Partial fix.** A node probes as soon as it is asked, and reports as soon as it has the answer. It sends no more probes than before.
A probe that takes over 650 ms after a fast one still gives a 503, since readiness is then unknown.

**Open.** After that fix, 24 processes on four shared processors still gave 2 false answers in 12.

**Wrong guesses.** The first test read the status without waiting for any probe, so it failed with and without the bug. Two
replacements that delayed tasks, by 50 and 70 ms, passed with and without it.

**Test.** `TestSparselyPolledClusterIsReady`, with a bucket that takes up to 630 ms.
