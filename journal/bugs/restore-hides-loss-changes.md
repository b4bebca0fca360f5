# Restores, later standbys and rebuilt copies skipped inherited losses

Found by an independent model tester, who checked [the fix for a promoted standby](switchover-hides-loss-changes.md). The form of a rebuilt copy came from a review.

**Symptom.** A power cut lost 50 acknowledged writes, and the cluster was replaced before a consumer had read the `loss`. In a restored cluster, `losses_only` since before them had no change, and a restarted group got none.
The same held for the backup of a standby, and for any standby that began after the loss, if the source had had no write since. A rebuilt copy also gave a restarted consumer no sign
that it lacks the delete of a record which was created after the backup, consumed, and then deleted.

**Cause.** The time of a loss was inherited only by a standby that followed the log past the report. Every other way to copy a shard kept its history and dropped its losses.

| Option | Verdict |
|---|---|
| End the copy's history at the last loss | It also ends rollbacks and reads of the past, which the loss does not make wrong |
| Copy the reports into the restored map | They would alert again, and a backup has no place for them that the previous release can read |
| A rebuild writes the missing deletes | It needs the damaged cluster's whole stream, which is what may be damaged |
| **Every copy of a shard carries the time of its history's last loss** | Chosen |

**Fix.** `changefeed.FindLossTimeMs` gives that time from a shard's own and inherited losses. A source puts it into each standby's position, with every pull. A backup puts it into the same field of
the snapshot's manifest, and a restore into the map's origin. One function begins the stream with it, or with the end of the history gap if that is later. A rebuild now records the gap before it creates groups.

**Cost.** The origin in a map of version 6 grows by a byte for each shard, or six with a loss. A backup reads the map again for a shard whose epoch has begun since its pass did.
A consumer that restarts in a rebuilt copy gets a `loss` for every shard, even if it had caught up. Backups by the previous release have no such time, unless they are of a standby, and that release's nodes give no such change.

**Tests.** `TestEveryReplacementOfAClusterInheritsItsLoss`, `TestStreamFromBeforeAnInheritedLossHasItOnce`, `TestConsumerFromBeforeARebuildGetsALossForEachShard`.
