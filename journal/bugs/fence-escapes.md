# Three groups escaped the fence for false declarations

Case `fence-escapes`, found by an independent model tester of the [fence's second version](paused-replicas-declared-dead.md). Each group served stale reads, and acknowledged writes that were lost.

| Group | Cause | Fix | Test in the simulator |
|---|---|---|---|
| 3 of 7 that were cut off before `finalize-upgrade` | The fence began with cluster version 4 | It always applies. Only a link to an earlier release suspends it | `TestFalselyDeclaredHalfServesNoStaleReadAfterMissingFinalization` |
| 3 of 7 that were cut off while 2 others restarted | Dead members did not count | They count until they are drained, or leave the map | `TestFalselyDeclaredMinorityServesNoStaleReadAfterCleanStops` |
| 3 of 5 that were paused, and resumed behind a partition | They confirmed each other before a GET of the map had returned | A majority renews an expired confirmation only after [three such GETs](one-failed-get-lifts-fence.md) have failed | `TestFalselyDeclaredMajorityReadsMapFirstAfterPause` |

**Cost.** After a pause of most nodes for 4 s, or such a jump of their clocks, requests are refused for one GET. If the bucket hangs too, they are refused until those GETs time out.
In an outage of the bucket, reads also stop if half of the nodes have just stopped cleanly.

That version also turned the fence off in half of the seeds, to test the seals more often. The tester showed that the first 1,000 seeds then missed the fence's removal, so it is a quarter again.
