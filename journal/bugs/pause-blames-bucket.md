# A pause of the nodes showed as a slow bucket

Found by an independent model tester in a browser.

**Symptom.** After all nodes were paused for 17 s, status had a critical `bucket_slow` for 14 s: "PUTs to the bucket take up to 17.3 s".

**Cause.** A request that was in flight, or a probe that was awaited, counted the pause as its latency.

**Fix.** The monitor subtracts each interval of a second or more between two of its ticks, from latencies and from the duration of failures. Ignoring such requests was the alternative,
but a node that stalls often would then never confirm the bucket. The decision to evict a node that lacks the bucket still counts the pause, which only postpones an eviction.

**Cost.** A slowdown that begins during a pause shows only with the next request.

**Test.** `TestScenarioPauseOfNodesIsNoProblemOfBucket`.
