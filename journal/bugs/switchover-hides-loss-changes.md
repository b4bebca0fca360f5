# After a switchover the stream skipped the source's losses

Found by an independent model tester of the clients.

**Symptom.** A power cut of the source lost 50 acknowledged writes of an HTTP backfill, and a switchover followed. On the new primary, `losses_only` since before them had no change, and a restarted group got none.

**Cause.** The stream served only the reports of its own map. A standby keeps just the time of its source's last loss, in each shard's position, and nothing compared `since` with that.

| Option | Verdict |
|---|---|
| `cursor_expired` for such a `since` | Every consumer would be rebuilt from an export, and rollbacks refused, although the stream never had the lost writes |
| The promotion records a report for each such shard | It would name the shard's last entry, which is not where the gap lies. It would also alert again, and pass for a loss of the switchover |
| **The stream begins with a `loss` for the shard** | Chosen. It needs no format, and released clients take it as any other |

**Fix.** A position that has only `since` gets one `loss` if the shard's last source loss is not earlier. The cursor records it as the promotion's branch epoch, which it would get with its first write anyway.
The positions of rollbacks and of loss checks have that epoch already.

**Cost.** The change comes before the writes that preceded the loss, and its revision is zero. Several losses of a shard give one change. A shard whose manifest is not loaded gives the cluster's last.

**Tests.** `TestStreamFromBeforeAnInheritedLossHasItOnce`, `TestSwitchoverNamesALossOfTheSource`.
