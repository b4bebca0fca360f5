# A repeated first poll skipped writes

Case `first-poll-skips-writes`, found by an independent model tester of the change stream.

**Symptom.** Sixteen consumers polled over HTTP with a wait and no cursor. Some never got a write of 3 MiB that followed, and saw no error.

**Cause.** A result that finds no room in the budget of replies is dropped and read again. Without a cursor, the repeat opened a new "now", after the write.
The other reads that are repeated in this way have no such state.

**Fix.** The server opens the cursor first, and both attempts use it. The repeat also waits only for the rest of `wait`. The client already made these two
requests, so there is no cost.

**Test.** `TestRepeatedFirstPollKeepsItsStart`.
