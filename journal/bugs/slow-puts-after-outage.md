# An outage that ends with PUTs of 3 s can delay writes for over 15 s

**Found by** an independent model tester, who [measured 15.2 s](../decisions/brownouts.md) after an outage in which an owner had died. **It is open.**

**Cause.** The death matters little. In the simulator the last shard took 15.7 to 16.1 s without one, and 14.0 to 16.3 s with one, when hung requests failed after 5 s. These steps follow each other:

| Step | Time |
|---|---|
| The PUT that hangs at the end of the outage reaches its timeout | up to 8 s |
| Its retry | 3 s |
| An empty segment, since PUTs that span an outage do not show the bucket's speed | 3 s |
| The first write, which is held until its flush | 3 s, and up to 1 s for the flush to begin |

If the hung requests fail as the outage ends, it takes 10.7 to 12.5 s. With the timeout of 8 s it takes up to 17.9 s.

**Options, neither built.** Holding writes instead of refusing them would save the empty segment, which leaves about 15 s. If the bucket is in fact slower than 9.4 s, those writes
would end as `outcome_unknown` where they are refused now. A shorter timeout would end PUTs of a brownout that are about to succeed.

**Test.** `TestShardsAreWritableInTimeAfterOutageWithSlowPuts` is expected to fail.
