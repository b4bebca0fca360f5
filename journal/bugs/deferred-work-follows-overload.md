# The work that an overload defers can overload the nodes after it

**Found by** `qshard-check run lasting-overload`. **It is open.** Six nodes of 512 MiB shared one CPU, with 64 shards, values of 256 bytes and disks of 200 MiB, which the data outgrew.

**Symptom.** The two minutes at twice the capacity of 29,800 writes a second met their bounds: 98% of it were served, the longest call took 1.3 s, and no node was marked down.
But a load at 80% that began 5 s later got only a fifth of its writes through, and calls were pending for 8.5 s.

**Cause.** A node whose loop lacks a processor [defers merges and paces its cache's fill](../measurements/scenario-latencies.md#processor-overload-merges-and-reads-that-displaced-writes). Both resume 5 s after the overload.
Up to 32 merges then start at once, and none yields when the load returns. The nodes wrote about 40 MB a second to the bucket for the next 30 s, twice as much as during the overload.
Merges are only a part. In a profile with the change below they took 13%, holes that the full cache punched 22%, and reads, mostly their search of the many runs, 25%.

**Tried.** After a starvation only one merge that can wait started, and each that ended admitted one more. Each row is one run, on a machine with a load average of about 45.

| Overload | Merges | Served in the 4 s after the pause | Longest call | Served in the next 15 s |
|---|---|---|---|---|
| 120 s | All at once | 4,499 of 23,842 | 8.5 s | |
| 120 s | One at first | 5,982 of 23,840 | 4.2 s | 18,111 |
| 50 s at a lower rate | All at once | No failure; p99 263 ms against 23 before | 0.4 s | 385 calls failed |
| 50 s at a lower rate | One at first | No failure; p99 175 ms against 62 | 0.2 s | 10,039 calls failed |

That shows no clear gain, so it was not kept. The capacity is measured in phases of 4 s on new shards, so it also overstates what the nodes sustain with merges and with reads of many runs.

**Not tried.** Pauses within a step of a merge while the loop lacks a processor. Such a step would hold its part of the rewrite window for seconds, and so delay erasures and the merges that cannot wait.

**Test.** `TestDeferredMergesYieldToReturningLoad` is expected to fail.
