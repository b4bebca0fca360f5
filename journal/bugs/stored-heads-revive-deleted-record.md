# Wrong heads outlast an upgrade

Case `stored-heads-revive-deleted-record`, found by an independent model tester of the reads from tables.

**Symptom.** With heads that the third version had written, gets of 6 of 600 accounts returned deleted or overwritten records, also after the upgrade.

**Cause.** Those heads were refilled from a [wrong reverse list](reverse-list-revives-deleted-record.md), and each refresh copies the previous heads.

**Fix.** This release numbers its tables of heads from 5 × 10^11. Reads and the disk cache ignore any other heads. Their owner removes them, finished or not, and writes new ones from the runs if its disk
needs them. An erasure's output is as trusted as its input. Every release reads these numbers, so the fix needs no cluster version. An earlier release that refreshes the heads
after a downgrade makes them untrusted again. A restore keeps the numbers.

**Spread.** Merges read whole key ranges of the runs, without heads, summaries or empty ranges, so the runs are right. Empty ranges exist only in an owner's memory.
A write whose condition was checked against a wrong head, or that a client derived from a wrong answer, is an ordinary entry of the log, and stays.

**Cost.** Each shard with heads is read once, and has more cold reads until then. That repeats if an earlier release owns the shard in between and refreshes them.
Three nodes with 18 MiB disks and 850 MB of tables were upgraded in turn under 400 lists a second, with GETs of 20 to 80 ms. No list failed, and the slowest took 142 ms, against 48 ms without the rewrite
(one run each). The time with cold reads grows with the shards.

**Rejected.** Distrusting only heads that are out of order, or accounts with colliding names: a wrong list can end at its limit while it is still in order, and the other collection can have been deleted since.
A flag in the manifest would have to wait for finalization, because earlier releases refuse unknown fields.

**Tests.** `TestWrongHeadsOfEarlierReleaseAreIgnoredAndRewritten` and `TestTrustedHeadsOutlastErasureAndTakeover`.
