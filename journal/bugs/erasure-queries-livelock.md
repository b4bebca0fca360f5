# Concurrent erasure queries never finished under a rate limit

Case `erasure-queries-livelock`, found by an independent model tester of the erasure fixes. It was a regression of [the fix that lists all streams](omitted-stream-keeps-erased-bytes.md).

**Symptom.** On 6 nodes with 50 write-class requests a second, 48 callers polled accounts that were already erased. None was confirmed in 90 s, after 5,912 LISTs.

**Cause.** With over four nodes, each query took 16 LISTs of its own. The checks outlasted their callers' timeouts, and the retries kept up the load.

**Fix.** An owner shares one sweep among the queries that arrived before it began. It divides the listing only if the last one had over four pages, or is over 20 s old in a cluster of over four nodes.
All 48 were confirmed in 4 s, with 168 LISTs.

**Cost.** A query can wait for one earlier sweep. With 24 callers and LISTs of 1 s, 5 of 96 HTTP queries ended within their 5 s, against 39 of 100 before all streams were listed.
At 50 to 500 ms all did, with a median of 1.8 s against 1.5 s. Each figure is from one run.

**Limit.** The listing includes the bounds and seals of ended streams. With 5,000 of those on up to four nodes, an owner's first query is sequential and can time out.

**Test.** `TestOwnerSharesSweepsThatBeginAfterItsQueries`.
