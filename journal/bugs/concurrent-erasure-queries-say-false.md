# Concurrent erasure queries answer false

Case `concurrent-erasure-queries-say-false`, found by an independent model tester of earlier fixes.

**Symptom.** 24 accounts were each reported erased. Queried concurrently afterwards, 18 got `false`.

**Cause.** A node answered "pending" whenever it had no result: beyond two concurrent checks, with a full queue, after a failed bucket request, before a new owner's first listing, and while
its cache wrote or removed any table of the shard.

**Fix.** All of those give `unavailable`, which both clients retry. `false` now means that a log stream or a table may hold the bytes.

A queue was rejected. Nothing cancels these queries, so it would fill with checks whose callers have left.

**Cost.** A query can take until its timeout where it returned `false` at once, as when a follower's cache still has an unerased table.

**Limit.** An unknown table, as from a late PUT, still turns `true` into `false` until it is collected, because it may hold the account.

**Tests.** `TestOwnerRefusesErasureQueriesThatItDoesNotCheck`, `TestErasureCheckWithoutBucketIsUnavailable` and `TestFinishedErasureIsNotPendingAfterTakeover`.
`TestErasureQueriesShareListingsThatBeginAfterThem` had expected the wrong answer from a full queue, and now expects the refusal.
