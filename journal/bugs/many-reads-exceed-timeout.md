# Many reads outlasted their timeout

Case `many-reads-exceed-timeout`, found by an independent model tester of the Go client and HTTP.

**Symptom.** `POST /v1/reads` with 40 MB of results and one shard that did not answer took 70 s, with a timeout of 5 s.

**Cause.** Results are read in batches of 4 MiB, and each batch had a whole timeout.

**Fix.** The batches share one, which stops while the caller receives results. That alone would let the first batch use it up, and fail the later reads of
healthy shards. So once another batch is certain to follow, the present one gets half of what remains. A shard that has answered nothing by then fails its later
reads at once. The case now takes 2.7 s.

Not chosen: probing all remaining reads during the wait. It finds every stalled shard, but can fetch gigabytes to drop them.

**Cost.** Such a large request waits only half as long for a failover, and one that needs over 5 s in all needs a `timeout`. Each batch that meets a
new stalled shard halves the rest again.

Both costs were bugs, whose fixes replaced the shared timeout: [many-reads-halve-timeout](many-reads-halve-timeout.md) and
[many-reads-fail-when-healthy](many-reads-fail-when-healthy.md).

**Test.** `TestAllBatchesOfReadsShareOneTimeout`.
