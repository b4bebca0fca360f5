# A store's limit for one key slowed all writes

**Found by** independent model testers, from other systems' documents and public reports.

**Symptom.** R2 and GCS allow one write a second to a key. With such a limit the controller stored about two tables a second. If failed conditions counted against it, an idle cluster was never ready.

**Cause.** Only the code `TooManyRequests` was taken for the limit of a key, but users report `ServiceUnavailable` from R2 and `SlowDown` from GCS. So each 429 for the heartbeat lowered the rate of all PUTs.
All nodes also sent their probes to one key.

**Fix.** Any 429 for a PUT with `If-Match` delays only that PUT. The key of a probe has the process and a counter. Such an object never exists.

That made the idle cluster ready, but a cold start of nine nodes took 18 s. A log of the throttled keys showed two more causes. Each start awaited its PUT of the shared `probe/existing`, one node a second,
and now goes on when its own probe has passed. Four of the five copies of each urgent update of the map also got 429, which lowered the rate of recoveries. So a 429 is also the key's if this process has written that key twice at once.
The cold start still took 17.5 s, because nine new owners created each seal, and learned of it one a second. After a 429, a creation of a map or a recovery now looks whether its object exists.

**Cost.** If a store answers 429 for a limit of the whole bucket, replacements and duplicates no longer lower the rate. Other creations, listings and deletions still do. Neither real store was run.

**Tests.** `TestLimitOfOneKeySlowsNoOtherKey`, `TestOnly429OfLoneCreationLowersRate`, `TestThrottledCreationFailsItsConditionOnlyIfObjectExists`, `TestStartAwaitsOnlyFirstOfRefusalAndProbe` and `TestNoTwoProbesOfClusterWriteOneKey`.
