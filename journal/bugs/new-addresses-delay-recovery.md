# A restart on new addresses can take over 15 s

Found by the simulator, in about one seed of 30,000: 8083610 and 8602837 at commit 282a9660. **Fixed** in the steps below.

**Symptom.** All or most nodes crash, restart on new addresses, and are declared dead as soon as they are down. With bucket requests of 300 ms, a shard was writable after 16.0 to 17.1 s in eight runs.

**Cause.** Two waits of 5 s run in sequence. The new processes first [challenge the controller](unreachable-new-nodes-evict-cluster.md), and only then mark the members down.
A [declaration](paused-replicas-declared-dead.md) applies 5 s after that. One that names the controller while it is still up skips the challenge.

**Partial fix.** The challenge's first and last reads no longer wait for a timer. The controller polls the map every second, not every two, so a challenge lasts 4 s.
A declaration's delay counts from the reply to the swap, not from the map's adoption, which can wait for a copy.
These are the least, median and longest outages in 24 seeds:

| Bucket requests | Before | Without the timers | With all changes |
|---|---|---|---|
| 50 to 500 ms | 14.9, 15.5, 17.2 s | 14.2, 14.9, 16.3 s | 13.1, 14.0, 14.6 s |
| 300 ms | 16.0, 16.1, 18.4 s | 15.4, 15.5, 17.0 s | 14.4, 14.5, 14.9 s |
| 500 ms | 18.6, 19.6, 21.6 s | 18.2, 18.3, 19.3 s | 17.2, 17.3, 18.2 s |

The shorter challenge alone let an unreachable node take the map of a healthy cluster in 25 of 420 runs of three minutes, with requests that averaged 0.5 to 3 s, against 6 before.
The controller now answers before it reads the challenge's proposal, which left 4, and 2 with all changes. A poll with jitter broke the simulator's limit of one GET a second in an idle cluster.

One of 20,000 seeds, 10525280, still missed the 15 s. Its challenge began 3.6 s after the faults had ended.

**Cost.** An idle controller reads the map twice as often.

**A second cause, fixed.** In seed 12049878, two nodes each had a process that was down, a crashed one that the map showed as up, and a third that waited to join.
A declaration named only the first, because the second could be the running replacement. So it did not name the controller, and the challenge ran.
It now also names a suspected member whose node has a process that waits to join. The dry run shows that, and the 5 s still apply.
That widens a false declaration by one case: a suspected replacement that stays down for 5 s while another process with its ID runs.

**Where the rest goes.** Of 40,000 seeds, the three slowest repairs took 13.9 to 14.7 s, all with a restart of all nodes. The new processes take the map after about 4 s,
the declarations apply 5.4 to 6.5 s later, and the recoveries take 3 to 5 s. In the slowest, 2 s of those repeat a stream's listing, because the controller had collected its segments.
Reusing the listing there was not built, since it changes how a seal finds the end of a log.

Seed 17013956 at commit 00ad9a57 misses the 15 s in the same way. All eight nodes restart, the new processes take the map after 4.7 s, and the declarations apply 5.3 s later.
Shard 0 is activated after another 4.7 s of sequential bucket requests, and is still opening its tables at the deadline.
Seeds 19116842 and 20019286 also restart all nodes, of which only two have new addresses.

**Not built.** Each way to overlap the waits would bring back a worse bug.

| Idea | Why not |
|---|---|
| Count the declaration's delay from the challenge | A paused member can resume just before it is marked down, read the map, and give results for 4 s more |
| Let the challenge mark the members down, or end their confirmations | One node that reaches only the bucket would stop a healthy cluster |
| The same, but the controller answers with an update | With such a node, every outage of PUTs would stop all reads |
| Seal and recover during the delay, and postpone only the activation | A falsely declared owner would acknowledge writes behind its seal for up to 4 s, which it now flushes |

**Tests.** `TestScenarioDeclarationCoversEveryReplacedProcess`, `TestScenarioDeclarationSparesSuspectedReplacement`, `TestRestartOnNewAddressesIsWritableInTime` and `TestControllerAnswersChallengeBeforeItReadsProposal`.

## The seeds had another cause

Seeds 40008479 at 690c8dcc and 51003525 at cde42bbd ran no challenge. A survivor waited 7 to 9 s for its [check of the streams](../decisions/map-commit-point.md), because each failed poll of the map asked for a new one,
and polls that had hung during the outage went on failing for 3 s after its end. Such a poll now counts only if it began after the last failure that counted, or after the last poll that succeeded.
`TestScenarioHungPollRepeatsNoStreamCheck` covers that.

[Previews](seal-previews.md) took the restart of all nodes with requests of 500 ms to 15.0 to 15.7 s. That is the two waits, 0.7 s without a process, and about 11 requests in sequence.

Two later seeds, both with requests of up to 500 ms, repeated work after the declarations. In 51033048 at 71305847, a shard without a manifest listed its tables twice. In 1000000058 at d1bfb3b7, a peer that held an entry stopped,
and the recovery began again from nothing, with five streams that it had already sealed. A recovery now lists the tables once, and keeps its sealed streams when it only needs new answers. Neither has a test besides the seeds.

## The fix

[The one election](../decisions/one-election.md) stores no challenge and waits 3 s, not 4. That took the case with requests of 500 ms from 16.6 to 14.1 s, so `TestRestartOnNewAddressesIsWritableInTimeWithSlowBucket` passes.

Seeds 52016785, 53004529, 60002952 and 60005552 looked like slow recoveries, but each had spent about 5 s or more before its first map, in the check of the streams. That check had begun during the outage. It waited for the
timeouts of its requests, was void because a poll had failed meanwhile, and ran again. In seed 62005727, with a slower bucket, one check took over 20 s. It read the streams of removed processes one after another.

A check now starts only while the map can be read, and a gap or a later map cancels it. It reads the streams outside the map at once. `TestStreamCheckWaitsForNoRequestOfOutage` covers the first part.
With only the wait and the cancellation at a gap, the first two seeds were writable after 7.9 and 12.5 s.

These are the repairs of random seeds, all with requests of up to 500 ms. The changes barely move the percentiles, since the misses are rarer than one in 6,000:

| Change | Seeds | p99 | Over 12 s | Longest |
|---|---|---|---|---|
| None | 6,000 | 10.9 s | 23 | 14.99 s |
| No check during an outage | 6,000 | 10.8 s | 19 | 14.7 s |
| And the election | 6,000 | 10.6 s | 14 | Seed 62005727 |
| And the other changes to the check | 4,000 | 10.9 s | 9 | 14.1 s, at cluster version 4 |

**Not built:** previews during the 5 s of a declaration. In four slow seeds the traced shards served 2.2 to 3.1 s after the deaths, and the seal and the activation must still follow those.
The bound thus holds by measurement, with about a second to spare, and not by construction.
