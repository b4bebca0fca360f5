# Coalescing

## Problem

At a node's share of the spike, 3,000 writes and 6,000 reads a second, a write with its reads cost 190 to 210 µs. Nearly every frame had a system call and a
wake-up of its own, because the loop collected batches only from 120,000 frames a second. On 60 machines the p99 was 34 to 49 ms, and a prototype suggested that fewer packets would cut it by a third.

## Roofline

The requests' own work is about 25 µs for a write and its reads: that is the cost at 25,000 writes/s a node, where batches are large. All the rest is sends, receives and wake-ups. An iteration
has at most one of each for a peer, so a longer one removes their cost. It cannot remove those of clients, unless a connection has several requests in each iteration.

## What we built

A busy loop sleeps until a **batch delay** after its iteration began. That mechanism existed; only its policy is new. The delay rises from 10,000 to 24,000
received frames a second. Its full length is the kernel's round trip to peers, within 0.5 and 2 ms. A loop with work left does not sleep.

No peer frame changed. A shared header for confirmations and acknowledgements would save only bytes, since they now travel in the same send, and handling confirmations is 3% of the profile.

## One machine

Twelve nodes on 32 quiet vCPUs, 250 B, two reads a write, three alternating runs of 5 s. Only this change differs, here with a delay of 1 ms.

| Writes/s | `423436e`: CPU, µs | Write p99, ms | With the delay: CPU | Write p99 |
|---|---|---|---|---|
| 36,000 | 209, 186, 200 | 1.7, 1.6, 1.7 | 62, 57, 55 | 3.7, 3.7, 3.7 |
| 108,000 | 113, 106, 103 | 2.2, 2.0, 1.3 | 37, 33, 36 | 5.5, 5.2, 5.3 |
| 300,000 | 42, 34, 32 | 33, 6.0, 5.7 | 25, 24, 25 | 12, 11, 11 |

So 1 ms saves 70% of the CPU and doubles the p99. Latency ranks above CPU, so the least delay was 0.5 ms, and is [now 0.25](read-latency.md).

**The cost.** A node cannot tell a busy open-loop load from a small pool of callers that each await their reply. Such a pool gets the longer latency, and so a lower rate, once it passes about
4,000 calls a second on one node. `--batch-delay 1us` turns the delay off.

## Twelve machines

12 nodes and 20 polling clients on five load machines, all of 4 vCPUs, at 45,000 writes/s. Two runs each, in two series.

| Node's delay; client's; other | Write p99, ms | CPU, µs | Segments a second from a node |
|---|---|---|---|
| None | 38, 32; 36, 28 | 103, 101; 93, 99 | 62,000 |
| 1 ms; none | 37, 29 | 87, 86 | 49,000 |
| 1; 1 | 40, 32 | 90, 91 | 46,000 |
| 2; 2 | 31, 34 | 75, 77 | 38,000 |
| 3; 3 | 30, 31 | 71, 67 | 32,000 |
| 1; 4; at most one send in 2 ms to a peer, and in 4 ms to a client | 36, 31 | 87, 82 | 32,000 |
| 1; 1; Reno instead of BBR, and receive buffers of 2 MiB | 32, 32 | 90, 88 | 46,000 |
| None, at a twentieth of the load | 14 | | 9,000 |

Half the packets gave the same p99. Each machine spent more CPU on its network's tunnel than on the node, and waited a quarter of a vCPU for its host. On these machines sends already
shared packets, because each is slow, so the CPU gain is small too.

## Sixty machines

A load machine there has 60 connections of 450 calls a second each. Four alternating runs of 4 s at 180,000 writes/s; write p99 in ms.

| The client's batch | Nodes as built | With at most one send in 3.5 ms to a client | No replication at all, one run |
|---|---|---|---|
| 1 ms | 47, 44, 46, 43 | 46, 51, 48, 41 | 23 |
| 4 ms | 45, 42, 40, 41 | 50, 41, 38, 37 | 20 |
| 8 ms | 43, 37, 35, 41 | 41, 38, 36, 38 | 19 |

So the [client's batch](client-batching.md) follows the latency of its calls, and nodes had no interval for replies. [At ten times the load](../measurements/where-the-time-goes.md), workers gain from one.

## Wrong guesses

- **That the hottest node sets the tail.** Without the ten hottest accounts the p99 was the same, 49 against 50 ms, and the hottest node used 0.6 of a core. But the 20 clients' own
  medians ranged from 12 to 33 ms, and their p99 from 33 to 72. The tail belongs to the slowest machines' tunnels.
- **That congestion control mattered.** The kernels use BBR, whose windows were near the packets in flight. Reno changed nothing.

With 1 KiB values the tail is bytes. The hottest account's lists are then 90 MB/s, and its machine sent 183,000 segments a second against 105,000, for a p99 of 145 ms against 32 to 38.
We did not establish why `4fab224` did better there.

## Thread tuning

`SCHED_BATCH` and the loop's short time slice are removed; their gain had been [within the spread](loop-stalls.md). The runtime's `goyield` stays. Without it, the p99 at 108,000 writes/s was
5.8, 5.6 and 5.4 ms against 5.5, 5.2 and 5.3, and CPU at 36,000 was 63, 64 and 60 µs against 62, 57 and 55.
