# The checker probed nodes that it had not yet paused

**Fixed in the checker.** The product kept its promises.

**Symptom.** At `ec86927d`, with a load average of about 200 on 32 cores, `five-deaths` had 86 violations. Shards 16, 52, 88 and 124 had lost the writes of the last 0.7 s before five nodes were paused and then killed.

**The loss was permitted.** The map had loss reports of that trial for 42 shards, and those for these four name a revision before the lost ones. All 42 have three of the five nodes as their replicas, and the four have n0, n8 and n11.
Those are the replicas in the earliest map that the bucket still held, from after the restart. The target had not changed since the fault.

**Cause.** The checker permits a loss only for a shard whose probe fails after the pause, and it had counted 38. `kill` returns before a process has stopped, and its threads run on until the one that takes the signal gets a processor.
Shard 124 acknowledged a write 22 ms after the checker had logged the signals. The probes of the four shards therefore succeeded, although shard 16 then took no write for 11.4 s.

**Fix.** `SignalNodes` waits until every thread of each paused node has stopped. Time bounds still count from the signals, and the rule for losses is unchanged.

**Test.** `TestSignalNodesReturnsOnceAllThreadsHaveStopped`. Without the wait, a thread still ran after 59 of its 200 pauses. With the wait, one run of `five-deaths` with the same seed counted all 42 shards, and passed.
