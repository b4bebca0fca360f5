# A consumer that polled every 12 s never got older changes

Case `periodic-consumer-starves`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** Each poll returned the recent writes of a few shards, and never those of the checkpointed ones.

**Cause.** A page with changes waited for no load, and nodes dropped a loaded interval after 10 s.

**Fix.** A node keeps an unfinished interval until another load or the writes need its memory, or it leaves the history. That serves older
clients too. Other consumers can still displace it between two polls, so in both clients a page with changes also waits up to 2 s for loads.

**Cost.** Up to 2 s more for a page that is not full, while a shard is behind a checkpoint. A node can hold an abandoned interval within the
memory that is reserved for its buffers.

**Tests.** `TestIntervalStaysLoadedForPeriodicConsumer`, `TestPageWithChangesWaitsBrieflyForLoad`, and `changes.test.ts`.
