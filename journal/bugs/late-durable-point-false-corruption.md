# A late answer made an intact stream look damaged

Found by an independent model tester who read [the fix for rolling kills](rolling-kills-restart-recovery.md), which caused it. Only a unit test has shown it.

**Symptom.** A recovery reported that a stream lacked a flushed entry, and repeated after 2 s. Nothing was lost.

**Cause.** A running old owner flushed after its stream had been read, and its answer then raised the durable point. When the holders failed, the recovery judged by the old listing.

**Fix.** Such an answer marks the listings as earlier, so a missing entry starts the attempt again.

**Test.** `TestEntryFlushedAfterStreamReadIsNotCorruption`.
