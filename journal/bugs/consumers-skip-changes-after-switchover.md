# The manual's steps after a switchover or a move skipped changes

Cases `switchover-resume-skips-backlog`, `running-consumer-recreates-group` and `bucket-move-skips-expiries`, found by independent model testers.

**Symptom.** A group restarted "a minute before its last change" missed a lagging shard's backlog. A supervised consumer created a deleted group at the
present, and the operator's `since` was ignored. After a move, `since` in the downtime missed the deletes of records that expired as the nodes stopped. No error said so.

**Cause.** A cursor has log indexes, which mean nothing in the new cluster, and the manual left the choice of a time to the operator, who cannot know one.

**Fix.**

- A cursor's origin follows the last time at which all of its shards had caught up. The error for another cluster's cursor names that time less a minute.
  Owners ignore the time of a resolved cursor for the present, so the format is unchanged, and an earlier client only leaves the time too early.
- "Caught up" covered only flushed writes, so in an outage of the bucket the time would have passed writes that a forced switchover then hands over.
  A shard with a write that has been unflushed for 30 s now counts as stalled. A reply has the time of its read, not of its sending.
- The deletion of an inherited group leaves its partitions' earliest time, and the next creation starts no later.
- A poll whose `since` precedes a start that was chosen by default is refused.

| Rejected | Why |
|---|---|
| A time for each shard in the cursor | Exact, but a new format of about three times the size |
| Translating indexes | A standby's history tables keep no source positions |
| A group continues by itself | After a restore its consumers may hold discarded writes, and after a switchover repeats have new revisions. Someone must learn of that |
| Refusing every `since` before a group's start | The manual advises a fixed `since`, which would then fail for good after any restart of the group |

**Cost.** A consumer that never catches up repeats all since it last did, or must be rebuilt if that is beyond the retention.

**What a second independent model tester found.**

| Find | Result |
|---|---|
| Nodes of the previous release don't report the new stall, so after an outage of 75 s the named time skipped 20 of 20 writes | Fixed: their replies do not advance the time. `TestRestartTimeDoesNotAdvanceWithNodeOfPreviousRelease` |
| Two consumers each obeyed "delete it", and the second deletion restarted the group at the present | Fixed: the error asks for a [restart](group-restart-skips-changes.md) instead |
| An old node neither leaves nor reads the restart time | The same. An old node refuses a restart, and serves a restarted group |
| The restart keeps no filter | The same |

**Tests.** `TestConsumersSkipNothingAcrossASwitchover` and `TestConsumersSkipNothingAcrossAMoveToAnotherBucket` follow the manual. `TestRestartTimeAdvancesOnlyOnceAllShardsHaveCaughtUp`,
`TestConsumerIsNotCaughtUpWhileAnOldWriteIsUnflushed`, `TestInheritedGroupRestartsBeforeItsSlowestPartition` and `TestSinceIsRefusedIfAnotherPollHasStartedTheGroupLaterByDefault` have the parts.
