# Failovers with saturated processors

## Problem

Six nodes of 1 GiB with 4,096 shards share two cores, and each is killed and restarted once, 3 s apart. The only running node of a feed is a replica
of every shard, and takes over up to 1,365 of them seconds after its start. **The scenario passes on an idle machine whose memory was touched. On a busy one with slow page faults, P5 still often fails.**

```sh
qshard-check run saturated-kills --nodes 6 --shards 4096 --memory-limit 1GiB --cache-limit 200MiB --rate 10000 --warm-up 30s
```

The command needs six cores, or it gives the nodes one. The sequential clients add about 5,000 writes/s and their reads. A quarter to two fifths of the
background's writes are refused, so the load is far beyond the two cores. The machines were shared: before the first kill a request cost 61 to 90 µs,
and equal builds differed by a factor of two. Only runs at the same time compare well.

## Results

The longest outages are in seconds.

| Machine | `092f793`: background; sequential client | `25bdb16`: background | Sequential client | Passed |
|---|---|---|---|---|
| Idle, with touched memory; four clusters at once | 14.4, 13.4, 9.4; 14.6, 13.0, 12.6 | 8.6, 7.4, 7.9, 6.3, 5.7, 6.4, 7.6, 5.0, 8.7 | 11.1, 10.1, 10.2, 8.7, 7.6, 8.4, 10.1, 8.1, 10.5 | 9 of 9 |
| Busy, and it returns free memory to its host | | 11.8, 12.4, 13.7 | 13.6, 12.7, **15.3** | 2 of 3 |

With 10,000 writes/s alone, after 35 s at 25,000, `25bdb16` had outages of 21.2, 14.2, 23.7, 22.5, 17.8 and 24.1 s on the busy machine. One run side by side gave 18.6 s,
against 14.2 for `324450e` and 27.7 for `092f793`. A fourth, instrumented cluster beside them finished every takeover within 9 s, so the rest is probably in the client.

The next table is from `324450e`, before the [last attempts](#last-attempts). Its first two batches ran five clusters at once, on a machine whose host withheld 21% and 14% of their processor time.

| Batch | `092f793`: background; sequential client | Now: background | Now: sequential client | Passed |
|---|---|---|---|---|
| First | 66.4; 37.0 | 13.7, 17.5, 16.1, 20.0 | 15.6, 16.7, 17.4, 16.0 | 0 of 4 |
| Second | 22.6; 15.4 | 10.7, 10.0, 11.0, 8.5 | 13.3, 11.5, 11.3, 10.9 | 4 of 4 |
| On a shared machine | 11.0; 11.7, an hour earlier | 14.6, 14.6, 7.9 | 15.7, 16.1, 11.3 | 1 of 3 |

With 10,000 writes/s alone, after 35 s at 25,000, the longest outages were 15.8, 11.3, 18.8 and 5.2 s. Beside the last two, `092f793` had 33.2 and 5.2 s.

## Where the time went

Each node logged its recoveries by phase every second, and the client its queues.

| Step | Time | Cause |
|---|---|---|
| Detection and the map | 0.5 s | |
| Fetches from peers | 6 s | The loop had 10 to 20 iterations a second. A round trip moved 32 logs of 40 KB. |
| Passes over streams | 2 to 4.5 s | Dependent GETs of 50 to 500 ms, and then most of three streams through a window of 16 MiB |
| The first commit | Up to 4 s | A thousand short logs were resent to a new follower in turns, and new entries queued among them. |
| The client's backlog | 4 to 10 s | It grew to 55 MB, while the node answered as little as 0.3 MB/s of it. |

Wrong guess: that loading the logs takes the processor time. Most limits were amounts for one iteration or round trip, which assumed a millisecond.
The profile is flat. The loops get 38 to 48% of the two cores, GETs 6 to 9%, and clearing pages 7 to 21%. Handling requests takes 7%, and indexing 4 to 7%.

## Changes

Each row adds to those before. The figures are the longest takeover, until its first commit, of single runs.

| Change | Effect |
|---|---|
| None | Over 5.7 s |
| Fetches are bounded by their expected bytes, 4 MiB, and one long log gets 2 MiB in a reply | Over 4.5 s: the link was now the limit |
| Manifests that nothing awaits are paced | None measurable |
| A peer's receive buffer holds 2 MiB. The kernel had often tuned it to 0.5 MB | 2.2 s, but 8.3 s on a busier machine |
| A header of 1,365 shards takes one GET; TLS writes more than 256 KiB in an iteration | Not measured apart |
| `TCP_NOTSENT_LOWAT` is 2 MiB for peers. `b96c956` had lowered it for them too | About 20 instead of 10 MB/s from a peer |
| An iteration stops reading after 100 ms, and indexes at most 10,000 entries | The larger buffers had let one last 0.6 s, and its node was marked down |
| The window of fetches is 16 MiB | 5.3 and 6.8 s, beside 7.7 and 7.4 with 8 MiB |
| New entries precede resent logs, whose shards hedge at once. Of two new followers, one skips to the durable point | 3.1, 5.8 and 3.4 s |
| A busy client gets the input that quiet ones leave, instead of an equal share | Not measured apart |
| The pool of credit grows with the iteration's length | Windows of 0.4 to 2 MB in a backlog, where they had fallen to 80 KB |
| A client sheds although the node is silent for over 100 ms | In the client's model, a longest wait under 5 s instead of 12.3 |
| A failover's backlog on an overloaded node drains first after 2 s, not 4 | The longest wait was 8.1 s, beside 12.7. Refusals begin sooner. |

| Not kept | Result |
|---|---|
| `--batch-delay 2ms` | Outages of 13.5 and 12.7 s, beside 11.0 and 11.7 |
| Every new follower on a full link skips to the durable point (`67b8d2a`) | Takeovers of 8.7 and 9.5 s. Backfill moved 8 MB/s instead of 40, so the next ones read the bucket. |
| Twice the window for streams | 2.9 and 5.6 s, beside 3.1 and 5.8 |

## Last attempts

These runs ended 20 s after the last kill, and mostly ran four at once on the busy machine. One build gave 8.7 to 23 s, so only large gains would show.
In slow runs the same two cores served half as many requests. In one, the first touch of memory took 42% of the new owner's processor time.

| Change | Longest outage of the background; of a sequential client | Kept |
|---|---|---|
| None | 16 to 23; 20 to 24 | |
| A backfill window that grows with the iteration, fewer sweeps, and 40,000 indexed entries in an iteration | 18, 17; 19, 18 | Only the window |
| That, and four times the window for streams | 15; 19 | No: it also raises the log limit |
| That, and 15% of the credit during a node's recoveries | 19; 17 | No |
| That, and a batch delay of 4 ms; also without prefaulting | 14, 15; 16, 19 | No |
| The larger windows and batches, rarer probes, and reads for 250 ms (`19c24cf`) | 8.7 to 23; 11 to 21 | No: iterations of 0.5 s risk false failovers |
| That, with heap growth of 100%; 50% | 21, 7.9; 18, 19 (background only) | No |
| That, with two processors; without huge pages | 31; 21 (background only) | No |
| That, and a client that sheds on all links during any recovery (`383b19a`) | 13, 19; 12, 20 | No |
| **The backfill window alone** | 10 to 18; 11 to 17 | Yes: ready after 48 to 82 s, instead of 76 to over 120 |
| **And no backlog for the successor of an overloaded node** | 8.1 to 18; 9.6 to 19 | Yes. Its gain is within the noise, but it bounds a backlog of 20 MB |
| That, and saturated owners resend no logs (`7fbf491`) | 9.6 to 16; 11 to 17 | No |

In rows three to five, "that" is the second row.

## What remains

- A takeover takes 3 to 7 s, and up to 14 s on a starved machine. The new owner then makes two or three iterations a second, each with at most 2 MiB from a peer.
  Meanwhile it also receives the logs of all shards that it follows.
- Three nodes own 1,365 shards each while the other three, which restarted later, have yet to catch up.
- A sequential client adds timeouts of 2 s, and steps that fail by design. Among 4,096 of them, those add up to 7 s to the longest gap.
- Not tried: serving unconditional writes before the old log has arrived, which needs another proof that a request ID is new.

## Earlier work

A node had owned up to 1,768 shards, against a bound of 1,365. These changes precede `092f793`.

### Mechanisms

| Mechanism | Change | Gain by itself |
|---|---|---|
| A returning shard could complete its move in the plan of a failover, and a takeover stayed among full replicas | Neither goes to a full node | A peak of 1,365 shards |
| A recovery asked for streams only after its fetches, so one node downloaded 250 MB in 13 s, probably in many passes | It asks once no answer has the log's start | Not measured apart |
| The cache's fill took about an eighth of the processors, and backfill shared the fetches' links | Both yield | Not measured apart |
| New calls kept a client's backlog standing | A backlog of over 4 s drains first on an overloaded node, and takes no more fail-fast calls for recovering shards | Draining first, in the client's model: 13.1 s instead of 20.3 after an outage of 6 s, with twice the refusals |
| A busy account got one turn for each round of that backlog | Its overdue fail-fast calls share a turn | Shown only in the model |
| The load generator's probes shared 50 turns a second, and their wait counted as an outage | An acknowledged write gives its shard's probe a turn | Not measured apart |

Wrong guesses: no sampled node refused a write for memory, and the logs that were read showed no false failover or eviction.

### Results

Each build adds to the one before, and has the other changes of its time.

| Build, at 10,000 writes/s | Passed | Longest outage of the background, s | Of a sequential client, s |
|---|---|---|---|
| Nodes before these changes | 0 of 1 | 23.5 | 16.3 |
| Placement, streams, fill, backfill and probes | 1 of 2; once 1,366 shards | 9.1, 5.0 | 6.8, 6.8 |
| The backlog drains first; no exception for feeds while there are witnesses | 2 of 4 | 13.1, 16.3, 16.0, 13.6 | 10.3, 11.9, 13.5, 13.0 |
| The backlog's bound, and one turn for overdue calls | 0 of 2 | 16.6, 22.6 | 12.2, 11.8 |
| The last client with the nodes of the second row | 1 of 1 | 11.3 | 12.2 |

At 15,000 writes/s the third build had 24.9 s and 16.2 s.

### Not kept

| Attempt | Result |
|---|---|
| Spread takeovers over idle nodes whatever their feed (`0a78980`) | 14.7, 27.1 and 38.6 s, with up to 59 maps instead of 38 |
| Probe without a limit for a second after an acknowledged write (`b87e6bc`) | 20.5 to 27.8 s in five runs |
| Give a backlog every other turn in the client | 13.0 s instead of 13.1 in the model |

Later runs on a less busy machine, with the longest outage of the background and of a sequential client, in seconds. None of these changes is kept.

| Change | Runs |
|---|---|
| None | 29; 13.5 |
| `--batch-delay 2ms` | 11.5; 12.4 and 14.8; 13.5 |
| Refused calls count against the backlog's allowance, so that new calls cannot fill it | 7.6; 9.2 and 16.5; 12.1 |
| That, and retries go to the front of the queue; four clusters at once, each with a sixth less throughput | 18 to 31; 12.9 to 19.5 |

With 10,000 writes/s alone, after 35 s at 25,000, one run of the unchanged build had an outage of 17.3 s.
