# A learner's flush blocked a recovery for good

Bug `learner-end-blocks-recovery`, found by the simulator: seed 10018201 at `1ba34404`.

**Symptom.** All replicas of a shard had died. Its recovery then failed at every attempt: "log entry ... is in no reachable replica and no stream".

**Cause.** A learner had become a follower of an epoch that never started, flushed an entry that nobody else had flushed, and died too. The recovery took the log's end from the
streams of all dead replicas, but read entries only from those of epochs that may have started.

**Fix.** Before it gives up, it also reads every stream that gave it an end.

**Cost.** None, unless the owners' streams lack an entry.

**Test.** `TestScenarioRecoveryReadsEndThatOnlyLearnerFlushed`.
