# Retries and routing in the Go client

## Problem

The client must follow a failover within tens of milliseconds, apply each write once, and never say "not applied" of a
write that may have been. A paused owner makes this hard: it neither answers nor resets its connection.

## What an error may claim

Each call records whether any attempt ended without a definite reply. If one did, every later error becomes
`outcome_unknown`, except `condition_failed`, which the owner logs under the request ID.

- A caller that gives up races with the sender. Both go through the call's mutex, and the sender skips an abandoned
  call. Without that, a write reported as `unavailable` could leave the queue after a reconnect.
- With `FailFastWhenFull`, a `buffer_full` after an ambiguous attempt is retried anyway. Failing at once could only
  report an unknown outcome, and a retry can settle it.
- A generated request ID is replaced once it is 10 s old, but only while no attempt is ambiguous.

Scripted nodes test these cases, and a randomized test compares 1,920 results with what a faulty owner applied. Five
planted bugs each failed or hung the tests: no ambiguity for sent calls (two places), sending an abandoned call, adopting
an older map, and continuing an export at another revision.

## Finding the new owner

| Option | Verdict |
|---|---|
| A timeout for each attempt | Rejected without building: it must exceed a cold read, so it would add seconds to a failover. |
| Pushed map versions only | Fast, but the only connected node may be the paused one. |
| Pushes from three nodes, plus polls of random nodes after 50 ms of silence | Chosen. Random targets escape a node with an old map. |

Calls stay with an unreachable owner until the routes name another, and then move at once. A connection that is silent
for 1 s gets a request for routes as a probe, and is replaced after 3 s. Without the probe, a read that takes longer than
3 s would be restarted for ever.

From an announcement to the new owner's reply takes 0.72 to 0.77 ms with scripted nodes and 4,096 shards
(`go test ./client -run '^$' -bench OwnerChange`). With 6 real nodes at 10,000 writes/s, on a machine with a load average
of 22 to 48, no call failed in any of these runs:

| Fault | Longest outage of an account |
|---|---|
| none | 11 ms |
| SIGTERM | 132 ms before the backoff fix below, at the highest machine load; 11 and 28 ms after it |
| SIGKILL | 698 ms |
| SIGSTOP | 1,517 ms |

The runs do not separate the effect of that fix from the machine's load.

## Mistakes

- The backoff kept growing across a change of owner, so the first refusal by the new owner could cost 100 ms. It now
  restarts, and its limit is 50 ms.
- A link's last failure ranked it last for status requests until it reconnected, which a link ranked last never does.
  A failure now counts for 1 s.
- After a restart of all nodes, a client that only asked for the status kept asking the former controller, which
  answers and never refuses. Administrative calls now fetch the routes first.

## A retry budget

Backoff alone does not bound retries when the callers are asynchronous. On separate machines, the hottest shard took 9,000 writes/s when
its owner died. Clients held up to 180 MB of calls for it, sent all of them to each new owner, and repeated the refused ones every 50 ms.
Each owner's memory grew by 100 to 250 MB/s, it fell silent, and it was replaced: the shard stayed unwritable for 68 s, long after the spike.
We first blamed the size of the log and the eviction of slow nodes, and fixing those did not help ([slow links](slow-links.md)).

A longer delay for each waiting call would have bounded the rate too, but would keep calls waiting for seconds after the node had recovered.
A token bucket that successes refill opens as soon as the node serves again. The [promise check](../measurements/promise-check.md) has the result.

## Exports and the list of accounts

A change of owner discards an export's snapshot. The client takes a new one and continues if the account's revision is
the same, since the revision determines the content. Otherwise the export fails.

The list of accounts queries a window of shards that grows 1, 8, 64, 512, so a large cluster pays for one query a page.
Walking 4,096 almost empty scripted shards takes 21 ms.
