# The tails of overload

[One flow control](flow-control.md) and [the thin client](thin-client.md) left three missed latency targets, one regression, and
several collapses without a test. "Quiet" is a machine of 32 vCPUs that ran only these measurements, up to four at once on separate cores.
"Shared" is one that other jobs kept at a load of 40 to 130.

## A flood of large lists

One account asks six nodes for 200,000 lists of 50 KB a second.

| Each row adds to the one before | Lists/s, shared | Quiet |
|---|---|---|
| Before; `423436e` got 9,600 and 12,500 on the shared machine | 6,900, 6,900 | 7,000, 7,600, 7,600 |
| No batch delay after a write that leaves output | 8,700 | |
| Postponed replies are written until the socket is full | 7,000, at a higher load | |
| **Large replies beyond 64 KiB are postponed at once, in reused buffers** | 11,500 | 16,100, 15,800, 16,600 |

A congested connection wrote two replies in an iteration, and the refused frames raised the batch delay. Wrong guess: that this was
the whole cause. One confirmation releases about 2 MB of replies, so the send buffer outgrew the size that is reused, and was allocated each time.
Other accounts' write p99 on the quiet machine was 6.1 to 7.7 ms before, and is 6.2 to 6.5.

## Three times the rate

`qshard-check run processor-overload --nodes 6 --read-ratio 0 --value-size 250`. Timing one call in 500 put the tail in the client's queue.
Each time that it ran empty or a grant lacked the mark of overload, it was allowed another burst, up to 18 MB in all.

- **One overload gets one burst.** In `TestQueueThatRunsEmptyDuringOverloadAdmitsNoFurtherBurst`, the longest wait fell from 260 ms to at most 100.
- **A wait for a CPU is not idle time.** The loop reads its thread's scheduler statistics. Before, grants had the mark for as little as half of an overload.
  With both changes they kept it, and the allowance was 0 after the first second.

| Accepted p99, ms | Before | Now |
|---|---|---|
| Quiet, with `--preallocate` | | 238 |
| Shared, with `--preallocate` | | 275 |
| Quiet, 540,000 writes/s without the ramp: the last of three alternating pairs | 268 | 199 |
| The first two pairs, on a new machine with untouched memory | Did not reach that phase | 549, 688 |

So 250 ms is met only on a quiet machine with touched memory. The rest is spread over the client's queue, the socket and replication, because each node has a
third of a core. A window of 20 ms from the mean of 100 ms (`c0dbcb0`) gave 257, 179 and 483 ms, against 315, 342 and 279, on the shared machine with
`--preallocate`. It is not kept: the highest sustained rate fell by a step or two, and `TestBacklogOfSilentNodeCausesNoRefusal` failed. Without that flag, the kept version gave 536, 572 and 791 ms there.

The run with 238 ms refused 1% of the calls at 80% of the highest rate, and the shared one none. In the pairs, one run of each version refused calls at
that rate after the overload. The new measure of saturation may make that likelier: 60 nodes on four cores reported overload while they served nearly all calls with a p99 of 58 ms.

## Sixty nodes with too little CPU

Uniform accounts, 250 B, two reads for each write, on the shared machine. Each cell has two consecutive phases of 4 s. Latencies include the generator's delay.

| Cores; writes/s offered | Served | Accepted median, ms | p99 | The generator's p99 delay |
|---|---|---|---|---|
| 4; 60,000 | 59,000, 60,000 | 14, 15 | 57, 58 | 24, 23 |
| 4; 180,000 | 107,000, 162,000 | 1,901, 200 | 2,769, 529 | 2,634, 313 |
| 2; 100,000 | 77,000, 79,000 | 941, 751 | 1,877, 1,768 | 943, 585 |
| The same before these changes | 78,000, 94,000 | 923, 303 | 2,035, 990 | 430, 24 |

An excess is refused, but **accepted calls still take up to seconds on two cores**, and no gain shows there. In the second row, sampled calls took a mean of 40 to 460 ms
from their submission. The likely cause is that a node which is off its CPU for over 100 ms counts as silent, and the calls of a silent node wait.

## Refusals below the capacity

| Simulator script | Failed calls before | With one burst for an overload | Now |
|---|---|---|---|
| `TestFailoverCausesNoRefusalOfFailFastCalls` | 0 | Not run | 0 |
| `TestStallsOfBusyNodesCauseNoRefusalOfFailFastCalls`, a model of 600,000 writes/s | 19 | 54 | 0 |

After a stall the node withdraws its grant, and the backlog moves from the socket to the client's queue, which looked like growth. Counting the calls beyond the grant left 13 and 23
failures. Allowing half as much again before the first refusal left none, but raised the longest wait of `TestBacklogDrainsWhileOverloadLasts` beyond its bound. **Two windows more** satisfy both.

Twelve real nodes of 2 GiB with `--preallocate` **still refused 0.9%, 0.5% and none** of 600,000 writes/s in three runs of 5 s, whose vCPUs waited 25, 13 and 2.5 s for the host.
Four fifths of the first run's refusals were for an account's share of the buffer.

## Repeated storms

`qshard-check run repeated-storms --nodes 60 --shards 4096 --read-ratio 0 --consumers 0 --trials 4 --rate RATE` repeats [the two collapses](storms.md#twenty-storms-on-one-machine),
without touching memory first. Neither recurred in one run each, and no running node was marked down.

| Writes/s | All shards writable after, s | Longest outage of the background; of a sequential client | Refused | Oldest unflushed write |
|---|---|---|---|---|
| 40,000 of 250 B, 12 shared cores, 256 MiB a node | 1.1, 1.2, 1.3, 1.3 | 1.3; 5.3 s | 0 | 2.3 s |
| 180,000 of 1 KiB, a new quiet machine | 1.3, 1.9, 1.8, 2.4 | 3.6; 5.2 s | 0.06% | 2.6 s |

The second run had a median of 182 ms, and was ended before its audit of the background's writes.

## A flood of GETs

Calls that wait for the bucket counted toward the client's batch, so at 4,000 calls/s it held three of four (`TestOnlyHighCallRateIsBatched`).
It now holds none below eight calls a millisecond, unless a batch gives most connections a call. `bucket-flood --nodes 6 --node-flag=--preallocate`:

| p99 of local calls, ms, against the normal | Reads over HTTP | Reads in the Go client | Conditions |
|---|---|---|---|
| Shared | 6.4, 3.5 | 5.9, 4.4 | 3.2, 0.8 |
| Quiet | 9.5, 3.4 | 4.5, 1.8 | 1.8, 1.6 |

The scenario allows twice the normal or 5 ms, which the 9.5 misses. [Later runs](flow-control.md#the-flood-again) narrow down its cause, and show that these conditions made no flood. In an earlier shared run, 2 of the other accounts' 320 reads failed over HTTP.
Reserving part of the client's retries for them was dropped: after 2 s of refusals it retries none at all.

## Many clients

`many-clients --nodes 6 --shards 4096` missed at first. About 5.7 s after the resume, one map returned 683 shards and began 2,048 epochs. The two cores went from 70% busy to full
for 0.75 s. A profile divides the extra work mostly among touching new memory, the manifests' GETs with their new connections, and 2,000 handshakes.

| With `--preallocate` | p99 from 3 s on, ms, against the normal |
|---|---|
| **A client that uses all nodes dials a returning one in advance** | Quiet: 82, 5.1; 47, 18. Shared: 116, 12; 89, 51 |
| Not kept: also spreading over 1.5 s the GETs of manifests that no read needs | Quiet: 61, 4.9; 21, 14 |

The early dial takes the handshake out of 4% of the calls, but shows no gain in the p99. The second row helps only shards that have never had a checkpoint.

**Wrong guess: the epochs are the cost.** In a `perf` profile of the 1.5 s around that map, the six nodes spent 30 ms adopting it, and about 450 ms on GETs of manifests with their connections.
No read needed any of them. The returning node had also loaded each manifest before it called the shard warm, although none existed. Two changes, timed only together:

- A new owner starts at most 16 of the loads that reads do not need, as a saturated one did already. On a shared machine, the returning node's peak fell from 156 to 95 ms of processor
  time in a quarter of a second, and the return still came after 6.1 s. That build also spared successors their first load, which the next change replaced.
- A replica remembers across epochs that a shard has no manifest, as it remembers a loaded one. This helps only shards without a checkpoint, which here are all.

| Quiet machine, alternating, with `--memory-limit 2GiB --node-flag=--preallocate` | Before | After |
|---|---|---|
| p99 from 3 s on, ms, against the normal | 73, 160; 102, 5.1; 47, 4.7 | 6.0, 4.7; 25, 17; 5.3, 4.9 |
| Time from the resume to the return, s | 5.9, 6.1, 5.7 | 2.6, 2.3, 2.5 |
| Longest call at the return, ms | 243, 284, 224 | 199, 100, 131 |
| Bytes caused by the pause, % | 4.4, 2.8, 4.6 | 2.2, 5.3, 3.2 |

So the p99 meets its target mostly because the return now ends within the 3 s. It still delays calls for 0.1 to 0.2 s, and on a shared machine it came after 3.5 s. One run missed the 5% of bytes.
The checker's own garbage collections cause the high normal values and the 25 ms: one process holds all 2,000 clients, and each collection delays calls by 50 to 120 ms. A change of routes often starts one,
because each client copies 32 KiB of owners. Not tried: narrower owners, and a bound on the planned moves in one map, which would send every client more updates.

## A hot account and a distant client

On separate machines, a hot account's pages filled its node's link, and one client's writes of other accounts to that node waited for the whole spike, 23 s.
`TestHotAccountStarvesNoOtherAccountOfDistantClient` simulates 8 s of that, with round trips of 20 to 150 ms. A full link alone delayed no such write by over 0.5 s.
They starved once the node's processor was saturated too, for two reasons:

- **An overloaded node grants about equal windows**, so a client's rate fell with its round trip. The client now adds to each grant what the node answers in
  the connection's shortest round trip, of at most 250 ms. That much is in transit, and waits in no socket.
- **The hot account took seven of eight turns** once the other lanes were overtaken, because each turn made its lane new again. A lane whose call has waited
  for over 100 ms now returns to the overtaken ones.

| Longest write of another account, s | The three near clients | The distant client |
|---|---|---|
| Before | 3.1 | 6.6 |
| Only the turns | 3.0 | 7.2 |
| Only the grants | 3.9 | 1.9 |
| **Both** | 2.3 | 2.0 |

With both, four other seeds gave at most 2.6 s, and a spike of 20 s gave 2.3. Simulated fail-fast clients at three times the capacity and a round trip of 80 ms
keep their p99 of 245 ms. On separate machines this did not suffice; [the causes there](shared-reads.md) were others.
