# With a slow clock, a cursor for now skipped later writes

Case `slow-clock-cursor-skips-writes`, found by an independent model tester of the core. **Fixed, unless clocks are set back across a restart.**

**Symptom.** One clock of three was 30 s slow, one node was stopped, and a cursor was opened while the third restarted. It got 7 of 16 later writes, and no error. The same happened when all clocks were set back after the opening.

**Cause.** A shard that is stalled at the opening starts at a time, and later commit times could be below it. A restarted node with one peer took the slower of their clocks.

**Fix.** The bucket's time decides between two clocks. A node also remembers when the cluster's time was set back, and starts such a shard before the time that it was set to.

**Cost.** Around such a step, a stalled shard can give writes from before the opening, for up to the step's size.

**Rejected.** Commit times could instead be kept above every time that the owner has seen. But after a start with fast clocks, even idle shards would then have commit times in the future, which exports and rollbacks would misjudge.

**Open.** A process that starts after the step knows nothing of it. If the shard has had no write or past read since, nothing stored shows the earlier time.

**Not built.** The cursor could hold a stalled shard's epoch instead of a time. That changes its format and both clients.

**Tests.** `TestStalledCursorOutlastsRestartBesideSlowClock` and `TestStalledCursorOutlastsClocksSetBack` in the simulator. `TestStalledCursorOutlastsRestartWithClocksSetBack` is expected to fail.
