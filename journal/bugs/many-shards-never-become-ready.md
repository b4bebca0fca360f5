# An idle cluster of 65,536 shards on four nodes never becomes ready

Found by an independent model tester of the operator's tools. The nodes suspected each other within 3 s of the start, and were marked down in turn for as long as the run lasted.

## Cause

Several steps on the event loop visited all of a node's 16,000 shards for each one, so one map or one iteration took seconds, and each false failover brought more of them.

The tester's profile had up to 99% in the admission of recoveries' fetches. Fixing only that was a wrong guess: one of five starts succeeded. The next profile showed the rest:

| Step | Share of the processors | Now |
|---|---|---|
| `Engine.FindShard`, for each shard's cache hint and claim | 18% | A map |
| The list of shards with changed claims | 5% | A set |
| Removing a closed shard | 5% | A binary search |
| Queueing a new owner for indexing | 4% | A binary search |
| Selecting the requested shards of a stream, in a task | 3% | A binary search |

The admission now keeps sums, and visits the running fetches once in each iteration.

## Result

Six of six starts were ready after 5 s, one of them on three processors, and a failover after a kill took 1.4 to 2.2 s. Such an idle node still spends about half of a processor on its sweeps.

`TestAdmissionOfFetchesTakesLinearWork` counts the admission's visits. The other steps have no test of their cost, which only a clock would show.
