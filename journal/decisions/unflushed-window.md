# Bounding the unflushed window

## Problem

A write is acknowledged from memory, and must be in the bucket within 5 s. Flushing each write costs 60,000 PUT/s.
If the bucket slows down and nothing pushes back, memory grows by 1 to 3 MB/s on each node.

## What the family does

The vlRelay row is from its `docs/quorum.md`. The others are from a survey of the projects' documents and were not
reproduced.

| System | Bound | At the bound |
|---|---|---|
| vlRelay | a ceiling on sequence numbers that only a flush raises; flush every 30 s | commits stop |
| SlateDB, AutoMQ | 1 GiB unflushed | writers wait, or fail |
| Neon | bytes of lag | the writer is throttled |
| Cloudflare SRS | a timer on each follower | the follower uploads the data itself |

All but the last count bytes or entries. Our promise is about age: at 1 MB/s a node, a 1 GiB cap would trip after
17 minutes. vlRelay can also afford to lose its tail, because it replays from upstream. We have no upstream.

## Options

| Flush unit | PUT/s (arithmetic) | Verdict |
|---|---|---|
| each write | 60,000 | $778,000 a month |
| each shard, every 5 s | 819 | no slack before the deadline, and $10,600 a month |
| each node, every second | 60 | chosen: $780 a month, and room for two 2 s PUTs in sequence |
| segment, then a manifest CAS (vlRelay) | 120 | two serial PUTs leave no time for a follower to step in |

## Decision

- One segment for each node, about once a second. The delay is `4.4 s - 2L` for a measured PUT latency L, between
  0.55 s and 1 s. L is the worst of the last 8 PUTs: a mean would hide the tail that the deadline is about.
- A follower flushes an entry itself at age `min(3 s, 4.75 s - L)`, or as soon as it suspects the owner. The 3 s cap is
  ours: a follower's L says nothing about a slowdown that has just begun, and starting early costs nothing while
  owners finish by 1.5 s.
- Writes are refused when the oldest unflushed one is 4 s old, or when bytes run out.
- A refusal on age alone has a hole: with 10 s PUTs a node would accept for 4 s, drain, and accept again, and every
  such write would miss the deadline. So a node also refuses while its last PUT took over 4.4 s, and sends empty
  segments to find out when that has ended.
- An account may use as much of the buffer as is still free (the dynamic threshold of shared-memory switches). One
  flooder settles at half the buffer. It needs one array of counters, no sorting and no list of heavy hitters.

[Brownouts](brownouts.md) has the later rules for PUTs of over 2.25 s.

## What the fault checker corrected

- Admission first counted the age of every entry in a pending segment. A follower submits at about 3 s, so with 2 s PUTs its
  segment passed 4 s by design, and the node refused 25% of its own writes. Only owned entries and the PUT's own age count now.
- With a shortest delay of 0.45 s, 2 s PUTs raised 60 nodes from 60 to 154 PUT/s over the first 12 s, against a limit of 2.5
  times. The delay is now at least 0.55 s, and a follower's segment also takes the entries that would be due within 0.4 s.
