# Full buffers that wait for each other

Case `full-buffers-deadlock`, found by an independent model tester of replication.

**Symptom.** With no fault, concurrent writes of over twice the buffer limit left all shards refusing writes for good, while status was ready.

**Cause.** A follower refused new entries while it held twice `--buffer-limit` beyond its durable points. Those move only once an entry commits.
So follower A, full of write X, refused Y, and follower B, full of Y, refused X. The witnesses were full in the same way.

**Fix.** The limit is on unflushed data, and a follower flushes an entry itself after 3 s. From then on it no longer counts the entry
(`logMemory.isBufferFull`). While the bucket takes no PUT, the limit holds as before. A learner flushes nothing, so its entries no longer count against the shards that
the node follows. The entries of a shard that waits for silent nodes also stop counting. Witnesses are unchanged: two followers suffice for a commit.

**Cost.** Such a cycle still stalls its shards for about 3 s and one PUT. A follower can exceed twice the limit by what its owners have accepted and not yet committed. That
memory comes out of the node's budget for new writes.

**Rejected.** Always admitting the oldest entry needs an order across owners, and with small writes would drain one message for each flush. A fixed order of
owners starves all but the first under a steady load.

**Test.** `TestScenarioBuffersFullOfUncommittedEntriesDrain`. Its first version passed without the fix, because a follower always accepts the first entries of an epoch.
In the simulator the cycle ends with an eviction for slow links, so the test also requires that no epoch changes.
