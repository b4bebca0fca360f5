# A rejected write appears after a loss

Case `rejected-write-returns-after-loss`, found by an independent model tester with a record of clients' requests.

**Symptom.** A cut-off owner flushed a create-only write that never committed. Under the next owner another client created the record, and the retry got `condition_failed`. All nodes were killed
before that owner's first flush. After the restart the record had the rejected value.

**Cause.** A cold start takes the highest end in the streams. Nothing in the bucket showed yet that a later epoch had dropped that end.

**Fix.** A new owner holds `condition_failed` until its start entry is durable. From then on every recovery supersedes the abandoned entries.

**Cost.** After a takeover, a failed condition waits for one flush: 0.1 s and a PUT.

**Not a bug.** The tester also saw a request ID return one revision before the loss and another after it. That acknowledgement was lost, as P1 permits and the loss report says. The earlier attempt, whose
outcome was unknown, survived, so the write still applies once.

**Test.** `TestScenarioRejectedWriteDoesNotReturnAfterLoss`.
