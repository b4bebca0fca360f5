# Each read on a worker cloned its account's empty ranges

**Found by** an independent model tester, with 3,000 concurrent gets of a queue's account and paused followers.

**Symptom.** A node of 256 MiB reached 180 MiB, from 40 before the gets.

**Cause.** A worker needs ranges that no write changes, so each read got a clone of up to 40 KB, which no limit counted.

**Fix.** The reads between two writes of the account share one clone, and the first of them is charged for it. The node then reached 67 MiB, and answered 559,000 gets instead of 200,000, in one run of 6 s each.

**Test.** `TestDetachedReadsShareAndCountEmptyRanges`.
