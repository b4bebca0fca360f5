# A cut-off owner stores a table of erased accounts

Case `cut-off-owner-retries-erased-table`, found by an independent model tester of [the fix for former owners](former-owner-checkpoints-erased-bytes.md). **It is open.**

**Symptom.** An owner was cut off from the bucket and its peers, and its successor erased accounts. When the partition ended, their bytes were back in the bucket for 1 to 10 s. No read returned them.

**Cause.** A checkpoint began during the partition. Its PUTs waited in the node's queue or were retried, and arrived before the node had learnt of its successor. The node then deletes those tables itself.

**Why it is not fixed.** This is a [late table](late-table-outlives-erasure.md): the attempt that is in the network when the partition ends cannot be recalled. Ending the attempts that wait in the queue would
only make it rarer, and would fail checkpoints whenever the bucket throttles. We did not build that.

**Test.** `TestTableAfterLatePutWindowIsCollectedWithinErasureDelay` is the expected failure of late tables. No test has this trigger.
