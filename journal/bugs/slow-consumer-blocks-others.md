# One lagging consumer blocked all others

Case `slow-consumer-blocks-others`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** Beside a consumer that read 50 changes a second, `qshard changes --since` failed and `rollback --all` hung.

**Cause.** A loaded interval of history was never evicted while a consumer was within it, and loads had no queue.

**Fix.** Loads wait in one queue. A request that finds none of its intervals loaded or loading moves one of them to the front, and that load
may evict any interval that has been readable for 1 s, or for as long as its load took.

Two simpler designs were rejected without being built. A plain queue still waits for the slowest consumer. Evicting after a fixed time makes
a lone consumer with many shards displace its own intervals, and download them without end.

**Cost.** Consumers whose intervals do not fit together take turns, and load them repeatedly. In the case, on four busy cores, `qshard
changes` printed its 120,000 changes in 30 s while `rollback --all --dry-run` took 42 s.

**Tests.** `TestConsumersThatStayWithinIntervalsBlockNoOther`. `TestSlowConsumerDoesNotDisplaceItsOwnInterval` guards against the second
rejected design.
