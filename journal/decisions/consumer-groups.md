# Filters and consumer groups

## Problem

An indexer of one collection received every write of the cluster. To share the stream, an application had to assign partitions itself, store their cursors,
and fence a paused consumer. The index of `examples/social` left 153 of 900 pairs wrong after consumers paused.

## Filters

| Where to filter | Outcome |
|---|---|
| In the client | Not built. The bytes still cross the network, and a token's scope could not rely on it |
| In `changefeed`, after a page is read | Not built. The page's limits would count omitted writes, so with a limit of 1 each would cost a round trip |
| **In the owner's scan of its log** | A filter that passes 1% of 200,000 writes takes 94 to 121 ms through the command, against 424 to 1,435 ms for all |

A scan that returns nothing has no natural bound: 700 shards of 8,192 entries would hold the event loop for a large part of a second. So omitted writes and operations have a budget
of 16,384 for each turn of a poll, and count toward the rate that all consumers share.

A filtered cursor has a version of its own, because a client that ignored trailing bytes would silently drop the filter. Wrong guess: that a released node
refuses an unknown value in the request's first byte. It reads any nonzero byte as true, and refuses only the filter's trailing bytes.

A past export checks for losses in the stream, and so failed for a token without the verb `changes`. `losses_only` is the filter that any reader may use.

## Groups

Only the last option was built.

| Option | Outcome |
|---|---|
| Members with heartbeats, and an assignment of partitions | It needs a rebalance, a rule for who runs it, and a handover that waits for the previous member's last commit |
| Lease a partition, then read it | Each poll of an idle group would write twice for each partition, and a failed read would have to release |
| **Read a free partition's page, then lease it; the commit frees it** | No members. A page costs two conditional writes. Two polls can read the same page, and one then wastes that read |

The lease's name is the revision of the partition's record, so fencing is one condition, and needs no clock. A second record with `expires_in` only tells other polls to keep away.
A deadline within the first record would have compared the clocks of different nodes, and a fast one would have taken every lease at once.
A late commit therefore succeeds if no one has taken the page, and a lone slow consumer still makes progress.

A poll tries one random partition, which suffices on a busy stream, and only then probes all. Probing all first would cost a request for each partition and owner in every poll.
A partition without changes stores its cursor every 10 s. Otherwise that cursor would expire, and each poll would scan the same omitted writes.
The polls on a node [share their probes](../bugs/group-polls-exceed-memory.md).

The reserved account's name begins with a control character. A printable prefix such as `$qshard.` could be a name in a released cluster, whose writes would then have left the stream.

Six nodes on one busy machine, 200,000 writes of 200 bytes, one consumer, three runs:

| | Changes/s |
|---|---|
| `qshard changes` | 139,000 to 472,000 |
| `qshard changes --group`, with its creation and the check of its end | 76,000 to 90,000 |
| TypeScript, `pollGroup` and `commitGroup` | 86,000 to 91,000 |

Over HTTP, an idle poll took 6 to 15 ms, a poll of 100 changes 5 to 6 ms, and a commit 1.5 to 4.4 ms.

The simulator checks filters. It does not run the HTTP API, so groups have a model test of their own, with stale offers, lost replies and a pause within a commit.

## A stale consumer's own writes cannot be fenced

A consumer that resumes after its lease can write its old page after another has written newer ones. No change of the group can prevent that:

1. Consumer A has a page, and is paused just before the write of its result, after any check that we could give it.
2. The group cannot tell that from A's death, which it must outlast. So it gives the page, and later ones, to B.
3. A's write goes to a store of the application's choice, and passes no node of the group. Only that store can refuse it, by a number that grows.

| Option | Verdict |
|---|---|
| The client cancels the handler when the lease ends, or asks the group before each write | It narrows the window. The pause can follow the check |
| Never reassign a page | A dead consumer then stops its partition for good |
| A write that has the lease as a condition | Only for results in this store, and the lease is in another account and shard. That needs a transaction across shards |
| A fencing number with each page | Each change has one already: its revision, which the manual tells consumers to compare, as `examples/social` does |

## The check on real processes

Each run of `qshard-check` has a group of three members and four partitions. Of twelve pages, a member abandons one, and commits one a second after its lease has ended.
The record is checked against the acknowledged writes, so it needs nothing of the group's state but its cursors after the final restart.

| Question | Choice | Rejected, and why |
|---|---|---|
| Which commit must fail | One that is sent after a later poll has received its partition | One after the lease's end: that succeeds if no one has taken the page |
| Which page counts as committed | Any other whose commit was sent | Only those that succeeded: the client's own repeat of an applied commit fails after the partition's next |
| The writes that are left at the end | The audit reads them from the group's cursors | Consuming them would change the group, and a second audit of the recording would miss them |

| Mutation, in `correlated-loss` on six nodes | Violation |
|---|---|
| `stale-member-commits` | A commit succeeded after another poll had leased its partition |
| `lease-moves-group-cursor` | A page followed an acknowledged write that was in no committed page |

A recording in several parts has no group, because each process would have to read every shard.
