# A store's limit for one key slowed all writes

**Found by** independent model testers, from other systems' documents and public reports.

**Symptom.** R2 and GCS allow one write a second to a key. With such a limit the controller stored about two tables a second. If failed conditions counted against it, an idle cluster was never ready.

**Cause.** Only the code `TooManyRequests` was taken for the limit of a key, but users report `ServiceUnavailable` from R2 and `SlowDown` from GCS. So each 429 for the heartbeat lowered the rate of all PUTs.
All nodes also sent their probes to one key.

**Fix.** Any 429 for a PUT with `If-Match` delays only that PUT. The key of a probe has the process and a counter. Such an object never exists.

**Cost.** If a store answers 429 for a limit of the whole bucket, replacements no longer lower the rate. Creations, listings and deletions still do. Neither real store was run.

**Tests.** `TestLimitOfOneKeySlowsNoOtherKey` and `TestNoTwoProbesOfClusterWriteOneKey`.
