# Atomic reads and waiting reads

## Problem

A page that shows a list and its count could see them at different revisions. A chat had to poll, or run a consumer of the whole change stream, which waits for the flush.

## Atomic reads

All reads of an account travel as one query, and run on one view. So they use the workers, the tasks and the confirmation of any read, and the node keeps no state. Gets that need the bucket are first fetched in parallel.

| Rejected | Why |
|---|---|
| Read the revision before and after, and repeat on a change | It never ends on a busy account |
| The snapshots of exports | A node holds 256, and they take a second round trip |

Lists that need the bucket still take their GETs one after the other. One reply must fit a frame, hence the limit of 5 MiB for an account. The HTTP API streams its results in order, within a budget. It therefore cuts the list only where no account continues.

## Waiting reads

The owner holds the request in a list for its account. It never answers from that list. A write to the account, the end of the ownership, the loss of the lease or a minute's passing wakes the request, which is then handled
as if it had just arrived. So admission, commit and confirmation are those of any read, and `not_owner` sends the client to the next owner. The request is held before its first read, so no write can fall between the two.

| Question | Choice |
|---|---|
| Cost without waits | One length check for each entry |
| Memory | 512 bytes and the payload, from the budget of waiting requests, and at most a quarter of it |
| Many waits on one account | 256 wake in an iteration of the event loop, after the write's own reply was queued |
| Who times the wait | The client. A duration in the request would start again at each new owner |
| A silent owner that is also the client's source of routes | The client pings a node that holds its calls after each quiet second |

Answering straight from the write would save a read for each waiter. It would need its own rules for admission, deletions and moves, and was not built.

## Numbers

Six nodes on one 32-core machine with a load average of about 50 from other work, in single runs.

| Gets of one account, p50 | Go | Go, atomic | HTTP | HTTP, atomic | TypeScript | TypeScript, atomic |
|---|---|---|---|---|---|---|
| 3 | 0.15 ms | 0.23 ms | 0.43 ms | 0.31 ms | 0.28 ms | 0.26 ms |
| 1,000 | 6.8 ms | 5.2 ms | 9.8 ms | 9.9 ms | 17 ms | 11 ms |

| Waits of one client, in Go, on one account | From the start of a put until the last has its reply |
|---|---|
| 1 | 0.4 and 2.3 ms |
| 1,000 | 9.6 ms; 22 ms in TypeScript |
| 20,000 | 86 ms. While they waited, that client's other puts had a p50 of 0.13 ms |
