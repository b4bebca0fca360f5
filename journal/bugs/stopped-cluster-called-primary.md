# A repeated switchover called a stopped cluster the primary

Found by an independent model review.

**Symptom.** A promoted cluster had itself stopped for a later standby. `switchover` or `promote` on it exited with 0, and printed that it was the primary.

**Cause.** The reply came from the map's record of the first promotion alone.

**Fix.** A stopped cluster gives `condition_failed`, and names its successor.

**Test.** `TestApplicationAcrossASwitchoverAndBack`.
