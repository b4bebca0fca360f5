# status-flaps-with-bucket

**Found by** an independent model tester of the status page.

**Symptom.** Health kept returning to `ok` while the bucket failed half of its requests or took 1 to 5 s, and when a slow bucket began to fail.

**Cause.** The monitor believed the last request: one success erased a failure, and one fast reply, even an error, erased a slow one.

**Fix.** One good request still ends a fault that was continuous, so recovery from a plain outage is no slower. A fault that has come back needs more:

- Five failures in three runs among a method's last 16 requests are `bucket_errors` until 16 in a row succeed. An idle node sends those itself.
- If slow answers return after a fast one, or a failure follows them, the highest recent latency counts until 10 s after the last.

**Cost.** Status clears that much later after such a fault, and meanwhile a node sends up to ten probes a second for each method. Varying latency can
still clear once, before it is known to vary.

**Tests.** `TestScenarioStatusIsSteadyUnderPartialBucketErrors`, `TestScenarioStatusIsSteadyUnderVaryingLatency` and
`TestScenarioStatusIsSteadyWhenSlowBucketStartsToFail`.
