# An unreadable seal that no shard needed blocked a cold start

Found by an independent model tester of the [cold start's map check](map-rolled-back-to-copy.md).

**Symptom.** While GETs of an earlier process's seal failed with 500 or 403, no shard started, and `backup` copied nothing.

**Cause.** The check opened every registered stream, with its seal, and retried without a bound.

**Fix.** It reads no seal, and treats a stream as damaged after two rounds of three attempts. A listing with unbounded retries separates the rounds, so an outage of the whole bucket only delays the check.

**Cost.** An unreadable stream is no evidence of a rollback.

**Tests.** `TestColdStartIgnoresUnreadableStreamThatNoShardNeeds`.
