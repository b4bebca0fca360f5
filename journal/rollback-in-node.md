# Rollback and the gathering of changes in the node

## Problem

Both clients gathered changes, parsed cursors, found losses and planned rollbacks. Bugs such as [ts-rollback-before-history](ts-rollback-before-history.md) and
[ts-future-since-unchecked](ts-future-since-unchecked.md) were rules that one client had and the other lacked. A node saw a rollback only as ordinary writes, so it could neither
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

## What stayed

`BeginBackfill` and `qshard import` still run a backfill in their own process, with the code that a node runs for HTTP and TypeScript. At cluster version 4 only the caller's
state file tells its account deletions from a user's, and a node has no such state. While a node of that release is connected, the Go client also makes a rollback's steps itself.
