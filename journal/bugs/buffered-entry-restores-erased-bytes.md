# An entry that waited in a socket restores an erased value

Case `buffered-entry-restores-erased-bytes`, found by a developer who reviewed [an earlier fix](erased-bytes-return.md). It showed in two of three runs of real processes.

**Symptom.** A follower was paused just before a write. The account was deleted, and `--wait-erased` succeeded. The follower resumed, and stored the value in a new segment.

**Cause.** Only entries older than the flush deadline made a process read the map first. This one had waited in a socket, and its age began when it was read. Also, one failed GET ended that read.

**Fix.** A process that has not run for the flush deadline reads the map before its next flush, with up to four attempts. A read that began before the pause does not count.

**Cost.** One GET after such a pause. Flushes wait for it, for at most 2.5 s.

**Tests.** `TestScenarioEntryReceivedDuringPauseIsNotStoredAfterErasure`, `TestScenarioOneFailedMapReadRestoresNoErasedValue`.
