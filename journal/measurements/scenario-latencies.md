# Three missed latency bounds

`follower-fault`, `processor-overload` and `bucket-flood` of `qshard-check run` missed their bounds for unknown causes. No bound has changed.

## `processor-overload`: the windows grew with the iterations

A temporary build divided one write in 61 by its timing frame. At three times the sustained rate, the median write waited 50 ms in the client, about 60 in sockets and **110 for its followers**.
A commit takes two or three iterations of the event loop, so those were long.

A connection's window was its input of the last 25 ms, plus a share of the pool. An iteration has one timestamp, so all the input of a long one fell into one interval. Each iteration could
therefore read the last one's input and the pool, until the transport's limit ended that. Windows were about 550 KB, on nodes that served 300 KB in 25 ms.

Single phases of 6 s at 117,000 writes a second, in this order, on one cluster and a shared machine:

| Window, beside the pool | Served a second | Median, ms | p99 |
|---|---|---|---|
| The input of the last 25 ms | 66,700 | 132 | 329 |
| 25 ms at the rate of the last 200 ms | 64,600 | 102 | 267 |
| 10 ms at that rate, and a pool that grows only for iterations over 100 ms | 59,800 | 56 | 191 |
| 15 ms, with that pool | 47,700 | 91 | 242 |
| 5 ms, with that pool | 45,900 | 56 | 184 |
| The first row, with that pool | 70,000 | 117 | 339 |

The pool made no difference, and stays. **The window is 12.5 ms at the rate.** With 10 ms, a backlog that drains at 80% of the capacity got refusals, because a client tolerates a queue in proportion to its window.
So did a rate that starts at 0 after a pause. A larger first burst, to make up for the smaller window, let a call wait 5.3 s in `TestNodeWithSlowIterationsGetsBoundedBacklog`, and was reverted.
`TestIterationsOfOverloadedNodeStayShort` had iterations of 43 ms before.

In three alternating runs on a new virtual machine, beside another scenario, the p99 was 1,042, 823 and 290 ms before, and 293, 318 and at most 250 after. None of the six passed. Calls failed at 80% of the
highest rate in one run before and in all three after, so smaller windows may refuse more during stalls. Those runs were ended before their audit, and their other figures were lost.

Later, alone on a quiet machine, in one run each, no call failed at 80%:

| Nodes | Highest rate | Served at three times that | Median, ms | p99 | |
|---|---|---|---|---|---|
| The default, of 4 GiB | 58,208 | 63,141 | 71 | **315** | **It still fails** |
| 1 GiB, with `--preallocate` | 90,949 | 96,329 | 67 | 200 | It passes |

The rest is therefore probably the [first touch of memory](../decisions/memory.md#memory-that-was-never-touched), which takes about 9 ms for each huge page on the nodes' four CPUs. The two settings were not varied apart.

## `follower-fault`: the checker's collections

A trial has about 3,000 writes, so its p99.9 is the third slowest. The checker collected its heap twice a second, for 4 to 10 ms on all its threads, and in a traced trial the p99 was 1.3 ms and the p99.9 7.9.
In that run, no node's iteration took over 8 ms during a fault. The scenario now spaces the checker's collections, as `qshard bench` and `bucket-flood` do.
On a quiet machine, six trials then had a p99.9 of 2.1 to 3.2 ms. The scenario had [passed on quiet cores](../decisions/strict-checks.md) before too, so the collections are not proved to have caused the miss of 25 ms.

## `bucket-flood`: probably the nodes' collections

During the flood a node allocates 80 MB a second, and collects every 2 to 4 s, for 20 to 30 ms on a busy machine. An HTTP call involves four nodes and the checker, so by calculation 3% of them meet a collection, which would decide the p99.
The allocations are spread: the bodies of GETs have 24%, decoded blocks 24%, the gateway's copy of a reply 14%, the cache's overflow 10% and pages 7%. **That is not fixed.**
On a quiet machine with six nodes, the p99 of local calls was 6.4 ms over HTTP, which misses 5. In the Go client it was 4.8, and beside conditions 2.5.

## All scenarios, with the fifth version

On a machine with a load average of 65 to 90, with `--memory-limit 1GiB --discount-stalls`, 47 of the 51 scenarios passed. Seven of them first failed from a collision of two of the checker's accounts.
Each of the others had these single runs, and none is fixed:

| Scenario | Result |
|---|---|
| `processor-overload` | On a quiet machine the p99 was 224 ms. But the highest rate was measured as 113,687, of which the overload got 54%, and calls failed at 80% of it |
| `bucket-flood` | Local calls over HTTP had a p99 of 1,299 ms on a quiet machine. On the busy one they had 1,351 ms at `97a9fa24`, and 3,473 later. The cause is unknown |
| `follower-fault` | A p99.9 of 24 to 56 ms on the busy machine |
| `many-clients` | The checker ran out of its 20,000 open files |

Three more runs of `processor-overload` followed each other on one quiet machine:

| Commit | Highest rate | Result |
|---|---|---|
| `a95139e9`, on a new virtual machine | 58,208 | It passed |
| `1b4f8c1f` | 90,949 | It failed: 55,032 were served, with a p99 of 263 ms |
| `a95139e9` | 90,949 | It failed with no violation of a time bound in the kept output, so probably from the collision of accounts |

So a regression between those commits is possible, and was not isolated.

## The causes of those four

All runs below had a quiet machine of 32 vCPUs with touched memory, and the scenarios' defaults. No bound or workload changed.

### `bucket-flood`: each gateway took the flood for light accounts

Wrong guess: a regression. The 6.4 ms were with six nodes, and the 1.3 s with twelve. A gateway [always retries four calls of an account](../bugs/light-account-not-retried.md), and sees only its share of a flood.
With twelve gateways that was about 10 calls a second of each account, so most of the flood was retried. Samples of one node had 70 to 184 waiting reads, of the application's 256 connections to it.

| Each row adds to the one before | p99 of local calls over HTTP, against the normal, ms |
|---|---|
| Before | 1,299 |
| **The owner refuses with `buffer_full` if the account has over four tasks**, which a fail-fast client does not retry | 6.3, 2.4; and 8.5, 3.8 while it was profiled |
| Nodes and the checker grow their descriptor tables at the start, and the checker has a ballast (not timed apart) | 4.0, 3.2; 4.8, 3.1; at `212165be` 4.5, 2.8 |

Linux doubles a process's descriptor table on demand, and in a process with threads each doubling took 30 to 43 ms. The flood opens thousands of connections, and the p99.9 was 40 to 53 ms.
The checker also collected for 10 ms in every 2.5 s. Afterwards no local call took over 8 ms in a traced run.

Not changed: a client's limits on retries are for each node, so a flood of many accounts with few calls each can still hold many connections. The Go client's phase
now barely exceeds the GET limit, since the block cache borrows memory: 7 to 304 of its 70,657 calls failed, and the scenario aborts if none does.

### `processor-overload`: merges, and reads that displaced writes

There was no regression: `a95139e9` fails in the same way. The faster the machine, the more the search writes, and a fast run reaches each shard's fourth run during the overload.

- **All shards then merged at once.** In a profile of the four CPUs, the event loops' share fell from 70% to 37% for about 15 s. A node whose loop lacks a processor now starts no merge
  of a shard with up to 16 runs. This only postpones the work: under a lasting load the merges still come, and reads probe more runs meanwhile.
- **Twice as many reads as writes were accepted.** A client estimated a call's wait as its own cost times the number of lanes, so cheap calls passed where others were refused.
  It now uses the queue's mean cost. In `TestUniformOverloadRefusesSmallAndLargeCallsAlike`, 20,769 writes had been served beside 39,631 reads.

| Each row adds to the one before | Highest rate | Served at three times that | p99 at 80%, before and after the overload, ms | Result |
|---|---|---|---|---|
| `a95139e9` | 113,687 | 108,681 | 32; calls failed | Failed |
| Before | 142,109 | 58,518 | 46; calls failed | Failed |
| | 113,687 | 109,568 | 33; calls failed | Failed |
| | 72,760, under a profiler | 113,438 | 46; 25 | Within the bounds, without a merge |
| Merges wait | 142,109 | 119,906 | 31; 46 | Failed: under 90% |
| The mean cost | 113,687 | 138,799 | 29; 39 | Passed |
| | 142,109 | 140,624 | 34; 82 | **Failed:** over twice the p99 |
| | 142,109 | 139,242 | 44; 65 | Passed |
| | 142,109, under a profiler | 143,440 | 65; 54 | Within the bounds |
| Estimates of garbage wait, at `212165be` | 113,687 | 154,427 | 38; 50 | Passed |

The second profiled run's samples before and after the overload differed only in estimates of garbage, which ran in place of the merges and took 3%. They now wait too.

### `follower-fault` and `many-clients`

`follower-fault` needed no change: six trials had a p99.9 of 2.6 to 4.7 ms. The clients of `many-clients` now run in child processes of at most 6,000 connections, which space their collections.
In two runs the p99 from 3 s after the pause was 2.0 ms, as before it, and the pause caused 1.1% and 1.2% of the bytes.

## On five shared CPUs

With six nodes, on a machine with a load average of 15 to 100, all four missed a bound on latency in each run. The nodes, the stand-in and the checker shared those CPUs with other jobs, so this shows neither a regression nor its absence.
No run gave a wrong answer or exceeded a memory limit.

| Scenario | Runs |
|---|---|
| `follower-fault` | The worst trial's p99.9 was 30, 34 and 56 ms, against 20. Five of the nine trials passed |
| `processor-overload` | The highest rate was 5,000 and 7,812 writes a second, where a like cluster had sustained 29,800 smaller ones on the same CPU. The p99 after the overload was 23 and 34 ms, against 5 and 10 before |
| `many-clients` | The p99 from 3 s after the pause was 93 and 513 ms, against 29 and 25 before |
| `bucket-flood` | Local calls over HTTP had a p99 of 38 to 56 ms. With nodes of 1 GiB instead of its 512 MiB, the Go client's flood no longer exceeds the GET limit, and the scenario aborts |
