# A review of checks that were loosened or changed

A model that wrote none of these changes compared each with its predecessor. "Planted" is a fault put in through a build overlay. Its own replacements, under "Now", have had no second review.

## Loosened before `82685606`

| Check | Verdict | Now |
|---|---|---|
| `brownout` averaged its upload over 3 minutes (`fa8951f0`) | Restored by `0177c01b`, by reading: 12 s and 1.5 times, as before | It also covers the onset's failures and PUTs of 3 to 6 s |
| A flush could take 3.1 attempts, after 55 s (`fa8951f0`) | **Weaker.** The test then went with the spare attempts, and none that CI runs bounded a flush's attempts | `TestSlowFlushesTakeFewAttempts` allows 1.5, with the onset. They are 1.05 to 1.11. The deadline is `TestScenarioBrownoutKeepsFlushDeadline`'s |
| `qshard-check count` only reported the longest read | **Weaker.** The reason explains one GET, and no more | That read less one GET may be 1.5 times the baseline's. The recorded runs give 0.4 to 1.1. The benchmark was not run again |
| A past read among many versions got a warm-up and three times the versions (`2653e2e9`) | **Weaker** for a first read. The old workload still grows, from 0.78 to 1.7 MB, but with its checkpoint's size: with equal checkpoints it is 1.64 and 1.70 MB | `TestFirstPastReadSkipsLaterVersionsOfOneKey` has the old counts and limit, and no warm-up. Both tests fail with seeks planted off |
| Large atomic reads and 2,000 waits got nodes of 4 GiB (`f05efcb0`) | **Weaker.** Nodes of 256 MiB give the same results, but refuse attempts that the clients repeat | Both sizes run. Only the small nodes may refuse |
| A reported loss may return from a log (`9532217b`) | **Weaker than it said.** Any stored entry was exempt, and an owner stores what it takes from witnesses before it starts. With `rule_07_reported_loss_returns` the invariant passed, and only the script's own assertion failed | That owner's flush no longer counts, and the invariant catches the mutation. Seeds 1 to 1,000 pass |
| A witness's offer binds only a start with a loss report (`5302cd7a`) | As strict, by reading. Any other start needs answers that cover every set that can commit, so what it omits was never acknowledged | Unchanged |
| Clocks count as wrong together within a second (`b684a931`) | Wider by the age of a heartbeat, from which the product reads a clock. It still takes two different nodes. The model catches `own_clock_expires_records` in the first seed with one wrong clock | Unchanged |
| A stop may pass a successor that has 125% of the mean (`7fd7098c`) | That is placement's rule. With the third replica planted as the successor, the test names all 20 shards | Unchanged |
| `precedesDamage` | As strict, by reading: it exempts only a PUT that was sent before the damage of its own object | Unchanged |

The five seeds of [an earlier review](seeds-catch-mutations.md#a-review-of-the-checks) were not examined again.

## Changed later

| Change | Verdict |
|---|---|
| `checkLossyStart` exempts every epoch before the report's (`c8d73260`) | Right: that owner cannot know the report. A return in a later epoch, as with the mutation above, does not meet the exemption |
| The hung poll's scenario waits 15 s more (`f79984bb`) | As strict. No assertion changed, and `availability_hung_poll_is_gap` is caught |
| The export model (`24c83370`) | Stricter: only damage to that shard excuses an omitted expired record |
| The storage model's `checkQuiescence` (`4f771895`, `0cb68c0f`) | As strict for work that never ends: a planted endless merge fails 9 of 10 seeds with either form. It allows more time only to merges that commit a step a second, which no promise bounds |
| `TestRepeatedListsEqualThoseOfTables` also draws gets (`ac05d607`) | **Weaker:** gets could make up for a thousand lists that no longer finish on the loop. Each kind now needs the earlier 7,000 |
| `history_consumers_test.go`, `consumer_restart_test.go`, `primary_test.go` | As strict: helpers were extracted and cases added, and no assertion changed |
| `TestLookupsBeyondTheBatchesWaitAndTakeTurns` (`18647e3e`) | Restored. The queue has its normal size again, the window is what one group can run, and the reply must come within two windows |
| Two scenarios step the bucket's clock too (`5b0f7b4a`) | As strict. They need a commit time that is ahead, which the nodes' step alone no longer gives, and that step has a new test. `start-stalled-shard-at-time` is still caught |
| `TestRebuildKeepsAllThatDamagedClusterCanRead` clears the history gap (`b728c022`) | As strict: it repeats only the gap's refusal, and still requires `not_found` |
| `TestRunWithoutHistoryTellsLossesFromDeletions` (`324248e9`) | Stricter: an expected failure for one account became an assertion for six |
| `TestEveryManifestRetainsAndErasesHistory` accepts what a part of an erasure has removed (`be96126d`) | **Weaker:** it accepted that from any owner. It now needs an unerased deletion of an earlier epoch. The product is right: consumers and past reads hide those writes from the deletion on. In a build that ends a part after every step, the model's consumers and past reads agreed across 20 parts |
| `TestErasureOutlastsTakeovers` (`be96126d`) | **Weaker:** it had lost its run without takeovers, the only one whose erasure has no parts. Restored |
| `TestErasureRemovesNameFromTableList` (`6ebe211c`) | **Weaker:** it had left cluster version 5, whose lists have no mirror. It runs with both |
| The simulator's faults of table lists hit both copies (`6ebe211c`) | As strict: a surviving copy would spare the owner the repair that they test. Only the storage tests lose a single copy |
| The simulator allows the deletion of a marker below the stored manifest's version (`98e93274`) | **Too weak** for a new kind of object: it also allowed deleting a shard's only marker. It now requires a later one in the bucket |
| A loss report limits a witness's fragment (`456d6a62`), a change of the product | **It could drop a flushed write.** [Fixed](../bugs/late-answer-undoes-loss-report.md) |

## Two seeds

| Seed at `ce418cd6` | Verdict | Now |
|---|---|---|
| 91004897 | The check was wrong. A forced switchover [waits for the bucket](switchover-and-promotion.md) if the standby needs checkpointed entries, and a PUT in flight can checkpoint them during the outage | The run asks again, but only once the 15 s have passed without a promotion |
| 1091003060 | The check was wrong. The manual says that a read of an expired record gets `unavailable` while writes are refused | The workload also pauses for exactly that refusal by a full node. The shard must then serve |

## Real-time tests under load

Each of these passed 10 of 10 runs on three processors that compilers and simulators kept busy, on a machine with a load average of 15 to 80: the tests of `s3store/slowlink_linux_test.go`, `httpapi/connections_test.go` and `e2e/expiry_test.go`,
`TestPollCollectsFullPageOnlyWithSlot`, `TestLongSecondFailoverFitsSmallestNodes`, `TestOnlyATokenWithTheStopVerbStopsTheSource`, and the faults of `examples/social`.
