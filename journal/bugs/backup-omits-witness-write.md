# A backup omits a write that only a witness has stored

Case `backup-omits-witness-write`, found by an independent model tester of the operator's tools.

**Symptom.** After [two crashes and a witness's clean stop](witness-clean-stop-drops-write.md), the cluster recovered an acknowledged write. A backup from before that start exited with 0, and
its restore had neither the write nor a loss report.

**Cause.** A backup read only the streams of replicas.

**Fix.** It uses what a recovery does, through the same `recovery.LoadAnswers` and rules of `quorum`. Remnants and earlier configurations were covered already.

| A recovery uses | A backup now |
|---|---|
| Witness fragments in stored answers | copies them. One that counts by rule 7 must link to the checkpoint. Any other is taken if it links, since a running follower cannot answer a backup |
| The stream of a witness that was also a learner | reads it |
| The ends, durable points and checkpoints of answers, and `Map.HasFlushed` | skips the shard as damaged if the other objects contradict them |
| The coverage of the earlier configurations | marks the snapshot unless that is complete, and `restore` then records a loss report. A process that is up counts as answered, and one that is down as dead |

A pass reads the answers, then the map again, then the streams. Otherwise a recovery could move the entries to a stream that the pass does not know, and delete the answers.

**Limit.** If all nodes crash at once, the map still shows them as up, and the bucket equals that of an idle cluster. Its restore has no loss report. The alternative is a report for every
shard after every backup of a running cluster.

**Cost.** Each pass of `backup` and `verify` takes one GET for each process and one more read of the map, and holds the answers in memory. Earlier releases take a marked snapshot for damaged.
The other snapshots are unchanged.

**Tests.** `TestRestoreHasWhatARecoveryFindsOrALossReport`, and the others in `internal/cli/backup/answers_test.go`.
