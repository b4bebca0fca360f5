# A witness stops cleanly with the only copy of a write

Case `witness-clean-stop-drops-write`, found by an independent model tester of the operator's tools.

**Symptom.** A write committed on the owner, one follower and a witness, since the other follower was 0.2 s late. The first two were killed, and the witness got SIGTERM, as all survivors
would from a UPS. It exited with 0, and the write was gone under a loss report.

**Cause.** A clean stop flushes logs, and a witness's fragment is in no log. Only a process that the map showed as down stored its fragments, as answers. A recovery did not look for those of a dead
process, and counted a fragment only with the answer of a running follower.

**Fix.** A process that stops with entries in a fragment stores its answers before its seal. It takes no more part in the current epoch, so it answers for that too. A recovery reads the answers of dead
witnesses before it accepts a loss. A follower's clean seal now counts as its answer does, once the owner's stream is read too. The object's format is unchanged.

**Wrong guess.** The first version counted that seal alone. But a follower does not flush what its owner has made durable, so a recovery could have ended before flushed writes. The fixer of
another bug noticed it; 1,000 simulator seeds had not. `TestCleanSealOfFollowerCountsOnlyWithOwnersStream` has the rule.

**Cost.** One PUT in such a stop, and one GET for each dead witness in such a recovery. After two crashes and a follower's clean stop, a shard now waits for a silent witness that may hold a write.

**Test.** `TestScenarioStoppedWitnessesKeepHedgedWrite`.
