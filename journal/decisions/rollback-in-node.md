# Rollback and the gathering of changes in the node

## Problem

Both clients gathered changes, parsed cursors, found losses and planned rollbacks. Bugs such as [ts-rollback-before-history](../bugs/ts-rollback-before-history.md) and
[ts-future-since-unchecked](../bugs/ts-future-since-unchecked.md) were rules that one client had and the other lacked. A node saw a rollback only as ordinary writes, so it could neither
require a permission nor log it.

## How a client reaches the node's code

| Option | Outcome |
|---|---|
| The HTTP port | Not built. A client may be given only binary addresses, and a node may serve HTTP only on its own machine |
| A frame for each operation | Not built. Each would repeat the HTTP handler's validation, scope and budgets |
| A connection to the binary port that changes to HTTP | Not built. It has no checksums, and nothing tells a long request from a paused node |
| **One frame that carries an HTTP request** | The handlers are shared. The client asks for each part of the reply, which gives flow control and, with empty parts, a heartbeat |

A page can exceed a frame, since JSON takes up to six bytes for one. Parts that the node pushes would have needed a new kind of call in both dispatchers.

## Rollback

The first design was one request for a whole account, which a client would resume on another node. That ends in the right state, but the records that a dead node had restored
no longer differ, so the result would omit them. A client that wrote by itself had always reported exactly.

So a rollback is a state machine whose state the client carries. One step reads a difference and returns the planned write with its request IDs, and the next applies it.
A repeat on any node gets the first outcome from the owner. A forged state can only write what its sender's token could write anyway.

The start stays in the Go client, which the node uses for other callers: it is the moment at which the caller began, however long the connection took. The TypeScript client sends that delay.

## Cost

Six nodes on one busy machine. Three alternating runs against `a95139e9`:

| | In the client | In the node |
|---|---|---|
| `rollback --all` of 20,000 accounts with one record each | 0.77 to 0.86 s | 1.50 to 1.58 s |
| TypeScript, a rollback of one record | 7 to 12 ms | 7 to 10 ms |
| TypeScript, a rollback of 10,000 records, with a longer history in each run | 229, 377, 618 ms | 326, 498, 737 ms |
| TypeScript, `readChanges` of 200-byte writes | 153,000 to 164,000/s | 90,000 to 97,000/s |

So one TypeScript consumer reads 40% less, and a faster stream needs partitions or a group. The Go client still gathers from the owners, with the code that a node's HTTP API runs.

## Where that time goes

Six nodes with 256 shards on a busy machine, three alternating runs. One run of `a95139e9` was refused, because its time preceded the cluster.

| | `a95139e9` | In the node | Now |
|---|---|---|---|
| `readChanges`, pages of 1,000, changes/s | 130,000 to 138,000 | 73,000 to 75,000 | 85,000 to 89,000 |
| Pages of 10,000 | 185,000 to 195,000 | 94,000 to 97,000 | 112,000 to 121,000 |
| The client's CPU time for 300,000 changes in such pages | 2.2 to 2.3 s | 3.2 to 3.4 s | 2.3 to 2.7 s |
| `rollback --all` of 20,000 accounts | 0.72, 0.95 s | 1.31 to 1.44 s | 1.26 to 1.31 s |
| The nodes' CPU time for it | 1.6, 1.8 s | 4.7 to 5.3 s | 4.2 to 4.3 s |

So both are still slower than in the client.

| Change | Gain by itself |
|---|---|
| TypeScript computes CRC-32C by slicing-by-8 | 1.4 to 0.5 µs a change, in profiles |
| It parses each second of a time once | `decodeChange` with its callees, from about 1.6 to 0.9 µs |
| A past read's scan of a memtable decodes only each entry's account | The nodes' CPU time for the rollback fell from 4.4–5.0 to 4.1–4.3 s, in a separate series |
| The rollback's state is binary, where it was JSON | From there to 3.7–4.0 s. It also has a checksum now |
| The node skips its first, small page. Not kept: every idle poll would take a slot | 91,000 to 99,000 changes/s in pages of 1,000 |

Wrong guess: that JSON is most of the stream's loss. It takes 2.4 µs a change, but the client's CPU time is nearly what it was. The rest is waiting: the node gathers and encodes a page, and only
then does the client decode it. Asking for the next page first would need its cursor before the changes, and was not built.

The rollback's profile is flat. An account takes two embedded requests beside its read and its write, and each has two goroutines, whose stacks' growth alone is 9% of the nodes' time.
Steps for many accounts in one request were not built.

## What stayed

`BeginBackfill` and `qshard import` still run a backfill in their own process, with the code that a node runs for HTTP and TypeScript. At cluster version 4 only the caller's
state file tells its account deletions from a user's, and a node has no such state. While a node of that release is connected, the Go client also makes a rollback's steps itself.
