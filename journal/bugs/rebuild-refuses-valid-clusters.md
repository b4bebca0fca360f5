# `rebuild` refused two valid pairs of clusters

Found by an independent model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A damaged cluster that was itself restored, and had no backup yet, was refused as unrelated | Only its own ID was accepted as the destination's origin | An equal origin is accepted too: the same source, and the same end of each shard's log | `TestRunAcceptsBackupFromWhichDamagedClusterWasRestored` |
| A copy with `history-retention=0` gave `cursor_expired` for good, although the setting was raised before the first run | Its first checkpoint moved the history's start past the new owner's entry, and so past the backup's end | Dropped history starts at the last write, as expired history does | `TestZeroRetentionKeepsStateAtLastWrite` |

Copies of different backups are refused: the damaged cluster may have been restored from an earlier one on purpose, and the later one would bring the discarded writes back.
A query by time instead of the index would have fixed the second case too, but would miss other writers if the restoring machine's clock is ahead.

**Left.** A record that expires in the copy while its retention is 0 does end the history. A run then refuses before its first write, and names the remedy. A damaged cluster that
a release before cluster version 6 has restored names no origin, and needs a backup of its own.
