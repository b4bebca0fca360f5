# `has_more` was false before a flushed backlog

Case `has-more-false-before-deletion`, found by an independent model tester of a record of clients' requests.

**Symptom.** A consumer reached a write whose account had an unflushed deletion, and was told that it had caught up. It also happened
briefly after a power cut.

**Cause.** Such a write can be neither returned nor skipped, and the page that stopped there had the zero state, which is "caught up". So
had the page of a new owner that did not yet know its predecessor's last flush to be durable.

**Fix.** Both count as a stalled shard, after the changes before that point. `has_more` would make clients poll without a pause until the
flush.

**Cost.** `stalled_shard_count` can be above 0 for the time of a flush on a healthy cluster.

**Tests.** `TestScenarioUnflushedDeletionStallsConsumer`, `TestScenarioNewOwnerStallsConsumerUntilInheritedWritesAreDurable`.
