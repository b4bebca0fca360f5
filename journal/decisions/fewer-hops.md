# Fewer hops for a write and a read

## Problem

A write and a read each take four hops: client, owner, followers, owner, client. On separate machines, [coalescing](coalescing.md) cut the packets by a
third and left the p99 where it was. A prototype that only forwards messages had gained 13 to 37% from a shorter path, so we built both shorter
paths into the product. The rule was to keep one only if it cuts the p99 by 15%, at no loss elsewhere.

## What was built

Commit `75750e7` has both, switched by environment variables of the Go client.

- **Relayed acknowledgements**, three hops. A follower that accepts a write of the current epoch tells its client the revision. The client
  finishes at equal revisions from both followers, or at the owner's reply. 32 bits of a generated request ID name the client, so no peer frame changed.
- **Parallel confirmation**, two hops. The client asks both followers for their map version while it asks the owner, with at most one such
  question in each send. It learns a shard's followers from the previous reply.

## Result

12 nodes and 5 load machines of 4 vCPUs, 20 default Go clients, 45,000 writes/s of 250 B with two reads each. Zipf 1.22 gives the hottest account the
rate that it has in a cluster of 60. Five alternating runs of 5 s, each on a new cluster; a figure is the median over the clients, in ms. No request failed or got a wrong answer.

| | Write p99 | Read p99 | Median write; read | Segments a second from a load machine |
|---|---|---|---|---|
| `423436e` | 31, 25, 34, 28, 28 | 30, 24, 32, 27, 27 | 11.0; 10.7 | 66,000 |
| Coalescing | 30, 40, 28, 24, 25 | 30, 39, 28, 24, 25 | 13.0; 12.9 | 64,000 |
| With relayed acknowledgements | 25, 25, 26, 24, 24 | 30, 30, 31, 28, 30 | 11.4; 14.6 | 67,000 |
| With parallel confirmation | 35, 35, 36, 28, 29 | 35, 35, 35, 28, 29 | 16.1; 14.2 | 82,000 |
| With both | 27, 30, 25, 25, 27 | 32, 35, 29, 30, 32 | 12.3; 13.6 | 86,000 |

Relaying cut the median run's write p99 by 13%, and raised its read p99 by 8%. Reads are two thirds of the requests. Parallel confirmation raised both by a quarter:
the client's machine sends a third more packets, and this network's delay grows with them. Both work as designed where hops are the cost. On one
machine with `--batch-delay 2ms`, a median of 4.2 ms fell to 3.2 for relayed writes and to 2.5 for parallel reads.

## Decision

Both were removed. So we did not measure them with 1,500 light clients, where nothing shares a send and they can only cost more, and did not add their rules to the simulator.
The prototype is not safe to turn on: a change cursor that is opened "now" starts at the owner's commit point, which a relayed write can pass.

Wrong guess: that a read in two hops would gain more than a write in three. It waits for the slowest of three connections, each through the client's own busy machine.

## Rejected without building

| Design | Gain in the forwarding prototype | Why not |
|---|---|---|
| A read lease | The most for reads: a median of 4 ms against 15 | Even a lease on the clocks of both owner and client gives a stale read when a host freezes both. No right answer may depend on a clock |
| The client sends a write to all replicas, as in CURP | Half the write latency | Followers would hold writes without their order or verdict. A recovery could change an acknowledged revision or apply a refused write, and conditions and hot accounts need the slow path anyway |
