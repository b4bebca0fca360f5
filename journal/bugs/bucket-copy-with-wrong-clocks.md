# On an earlier copy of the bucket, slow clocks or rapid moves lowered revisions

**Found by** the authors of the [epochs of a cold start](../decisions/cold-start-epochs.md) and of [their repair](bucket-copy-epochs-go-back.md).

**Symptom.** A stopped cluster was copied, ran again, and was then started on the copy with all clocks an hour slow. Its revisions were below those of the
discarded history, so they could repeat, and a stale `If-Match` could hold. With right clocks the same happened if a shard had used over two epochs a second,
on average since the discarded cold start.

**Cause.** Both starts read the same bucket, and take their epoch from the time. That was the nodes' time alone, and nothing held a history to its rate.

**Fix.** A cold start takes the later of the nodes' time and the bucket's, which is the `Date` of its last response. The controller stores no
epoch that the clock has yet to reach. It waits at most half a second for each, on its monotonic clock, so a wrong time cannot block failovers. A cold start that
follows the last epoch within a second waits too, where it used to gain a lasting lead.

**Cost.** Within seconds of a cold start, or while all clocks are set back, a failover or move can wait 0.5 s, and a cold start 1 s. Otherwise the epochs
are far behind the clock, and nothing waits.

**Still open.** Revisions go back if the discarded start had fast clocks, on most nodes or on the bucket, and the copy is started before the right time has
caught up. So they do if the nodes and the bucket are all slow, which gives the later start exactly the inputs of an earlier one. No rule covers every case: a start that
sees two different times cannot tell a fast clock from a slow one. The bucket's clock alone would tolerate fast nodes, but not a slow bucket. The later time was chosen
because an earlier copy often comes from a machine image, and such a machine starts slow. A random part of the epoch would not keep the order, and was not attempted.

**Tests.** `TestStartOnEarlierCopyWithSlowClocksRaisesRevisions` in the simulator, which gets its copy by running one seed twice, and
`TestBucketTimeFollowsDateOfLastResponse`. `TestColdStartOnEarlierCopyExceedsRapidEpochs` used to assume 30 moves in 10 s; it now asks a controller for 100, and
compares the epochs after each. `TestStartOnEarlierCopyExceedsStartWithFastClocks` is expected to fail.

**Closed with [timelines](../decisions/timelines.md).** Revisions no longer repeat. Their order still needs right clocks, and the pacing is gone. `TestDiscardedStartIsRefusedWithAnyClockOffset` replaces the expected failure.
