# On an earlier copy of the bucket, only the clock keeps revisions apart

**Open.** Recorded by the project with the [epochs of a cold start](cold-start-epochs.md), and left by [their repair](bucket-copy-epochs-go-back.md).

**Symptom.** A stopped cluster is copied, runs again, and is then started on the copy with all clocks an hour slow. Its revisions are below those of the
discarded history, so they can repeat, and a stale `If-Match` can hold. With right clocks the same happens if a shard has used over two epochs a second,
on average since the discarded cold start.

**Cause.** Both starts read the same bucket, and take their epoch from the time.

**Why it stays.** Nothing else in the copy can order the two starts. A random part would make a repeat unlikely, but not keep the order, and an epoch has
only 32 bits. That was not attempted. Holding epochs to the clock's rate would remove the second condition, and delay failovers.

**Tests.** `TestStartOnEarlierCopyWithSlowClocksRaisesRevisions` in the simulator, which gets its copy by running one seed twice, and
`TestColdStartOnEarlierCopyExceedsRapidEpochs` in `internal/control/controller`. Both are expected to fail. The latter assumes that rate; whether real moves reach it was not measured.
