# A dropped result made its shard count as silent

Case `dropped-result-marks-shard-silent`, found by an independent model tester of the clients.

**Symptom.** While GETs failed, one `POST /v1/reads` had 40 gets from the bucket and 40 of 300 kB from memory. Over half of the latter got `unavailable`.

**Cause.** A result that was dropped for the read-ahead limit did not count as an answer of its shard.

**Fix, cost and test.** Those of [cold-reads-fail-warm-reads](cold-reads-fail-warm-reads.md): a shard is probed before it is skipped. No get from memory fails in the case.
