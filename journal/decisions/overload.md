# Takeovers on overloaded nodes

## Problem

On 60 machines of 2 vCPUs with two feeds, `c373c5b` broke P5 twice ([promise check](../measurements/promise-check.md)). The hottest shard took no write from
the recorder for 20 s after its owner died at the spike. After one feed died, 98 shards took 15 to 30 s. Five rounds of fixes had been
guesses from CPU and traffic counters ([slow links](slow-links.md)), and the last guess, uploads to the bucket, was wrong too.

The evidence was in the shards' states, which we had recorded and not read in order. One node's 117 `recovering` shards became `serving` at a steady
five a second, grouped by follower. That is a queue with a fixed service rate, and the only such queue was indexing.

## Causes

Each is a bound for one iteration of the event loop, which is right while iterations take a millisecond. An overloaded node read up to
256 KiB from each of 14 clients in an iteration. We infer from the indexing rate that it ran about ten iterations a second.

1. **Indexing** applied 1,000 inherited entries in an iteration, whatever its length.
2. **Replication** sent at most 512 KiB to a follower in an iteration, a seventh of what the node could accept. The hot shard took writes until
   its commits were 1 s late, and then refused every account while the queue drained.

With those fixed, the next run showed a third, which the long outage had hidden.

3. **Stream reads** had half of the buffer limit in flight for each stream, 290 MB. A node that recovered three shards downloaded 200 MB/s into
   new memory, and fell silent. Its shards' new followers still had gaps, so its successors read streams too, and fell silent in turn:
   six nodes in 20 s. The reads went on after their node had lost the shards.

## Choice

- The clients that are ready share one read budget. Peers keep their own, and TCP holds the rest of the backlog.
- An indexing batch is 500 entries for each millisecond of the last iteration, and the shortest log goes first.
- A congested shard refuses its heavy accounts, so that its other accounts never meet the 1 s limit. A recovering one parks 1 MiB.
- All stream reads of a node share a window of 16 MiB for each processor, reuse their buffers, and are cancelled when no recovery awaits them.
- A window bounds the download's rate, so its size must be bounded too. A quiet shard beside a hot one needed ten minutes of the hot one's
  segments, up to 5 GB. A shard is now also checkpointed once its node has appended 14 windows. On 2 processors an average node
  writes that in seven minutes at 60,000 writes/s. Busy nodes pay for it: 15 nodes at 700,000 writes/s made 340 PUTs a second before,
  614 with 20 windows, at 2 to 4% more CPU and the same p99, and 780 to 790 with 14. We infer that cause, since the commits were timed together.

One run each, with the promise check's recorders, and the faults after three to four minutes of load:

| Code | Hottest shard at the spike | One feed dies: median, longest | Survivors marked down |
|---|---|---|---|
| `c373c5b` | 20.4 s | 8.0 s, 29.7 s | none |
| The first three items, on `571dd95` | 1.7 s | 5.8 s, over 36 s | six |
| `8a70474`: the window, and owners [alone on their feed](placement.md) | 1.6 s | 5.5 s, 7.8 s* | none |

\* This run also cut the power of a survivor 7 s after the feed. Its shards had no follower with the whole log, so two successors read its stream
of 360 MB, at 80 to 100 MB/s. They took up to 10.0 s, and one shard had no acknowledgement between the two faults, for 15.7 s in all.

The items of a row were not timed apart. In the second row the inherited logs were indexed within 2 s. Three shards there waited, because
rebalancing had put their owner and a follower on the feed.

## The second death

A survivor that dies just after a feed is the worst case that P5 covers. We repeated it 10 s after the feed, with seven to eight minutes of
log, and a spike a minute before.

| Code | The feed: longest | The survivor: longest | Downloaded by its successor |
|---|---|---|---|
| `e046ef1`: a span of 20 windows | 8.7 s | **20.0 s** | 1.1 GB |
| `f89481b`: each segment once, and a span of 14 | 7.3 s | 9.1 s | not summed |

A read went back 8, 64, 512 and then all segments, each time from the stream's end. That was written for a follower, which needs the first 8.

## The cost without faults

The last promise check saw higher latency and more marked survivors than the one before, on other machines. So we ran both versions on one set of 60,
three times each in the order old, new, new, old, old, new, for 20 s at 60,000 writes/s and 30,000 reads/s. The runs show no difference.

| Code | Write p50 | p99 | Marked time, summed over followers |
|---|---|---|---|
| `6623aa3` | 7.9, 8.7, 9.3 ms | 38, 34, 36 ms | 1,420, 344, 353 s |
| `2871f1b` | 7.5, 7.9, 9.4 ms | 33, 34, 35 ms | 415, 438, 304 s |

Of an earlier series on another set, only the last pair's output survived: 473 s for the old code, and 2,438 s for the new.

## Wrong guesses

- Uploads to the bucket crowd out replication. They were the ordinary checkpoints of the hot shard, counted when each PUT ended.
- A window needs no queue. The read that released bytes took them again at once, so 4 segments took 2.5 s beside a long read, against 0.26 s alone.
  In order of arrival, and with about one window of claims for each read, they take 0.32 s. A failing GET also kept its share for good.
- The processor count is the machine's. Under a CPU quota that gave a window of 286 MiB again.
- The simulator can draw any window. With a quarter of its buffer, as little as 750 bytes, and GETs of 500 ms, 7 of a million seeds missed P5 while they read
  a few segments at a time. Those windows are now drawn only with a faster bucket. We argued that no node has a window under 4 MiB, but a second reader showed
  that only its ratio to a segment matters, and that real nodes can have the same ratio. It is a limit of P5, and the guarantees state it.

## Not built

- **Serving writes before the gap is read** would remove the download from P5. The owner would need the gap's request IDs from elsewhere.
- **A directory of shards in each segment** would let a recovery read only its ranges, at several times the GETs.
- **A connection for heartbeats.** The silent nodes' machines were saturated, not only one connection.
