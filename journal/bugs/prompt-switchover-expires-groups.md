# A switchover right after the initial copy leaves consumers no way to continue (open in part)

Found by an independent model tester of the clients.

**Symptom.** Within about 70 s of a standby's copy, a switchover makes `group --restart` and the named `since` give `cursor_expired`, even for a consumer that had caught up. Nothing is skipped silently, but consumers must be rebuilt from an export.

**Cause.** The restart time is a minute before the consumer last caught up, and a copied shard has no history from before the end of its copy.

| Option | Verdict |
|---|---|
| Begin the copy two minutes earlier in the source's log | The copy reads only current records, so the shard is no prefix until it has replayed to the checkpoint. Its history cannot start before that, or reads of the past would be wrong |
| A smaller margin | It covers writes that are unflushed for 30 s and the clocks' errors, so it would skip writes |
| Refuse every switchover until the history is two minutes old | It also delays every cluster without consumers |
| Wait instead of refusing | The wait exceeds the command's default timeout of 20 s |
| Restart a group by its log indexes | The standby does not keep the source's indexes, and an idle group is behind its own last commit |
| **Refuse for 75 s if the source had a group before the standby** | Chosen. The standby sees the group's records in its pulls |
| Separate starts of the history for the stream and for reads of the past | With the first option this would fix it. It needs a new field in the manifest. Not built |

**Fix.** A standby's node reports whether it has pulled a cursor of the source in a group from before the standby's creation, and for how long a restart time would precede the copies that it has ended.
Without `--force`, the controller refuses a switchover while both hold.

**Cost.** Such a switchover must be repeated, at most 75 s after the copy's last write.

**Open.** The standby cannot see a consumer that keeps its own cursor. It ignores a group that was created after the standby, since the released procedure's tests create one and switch over at once.
A node that restarts within the 75 s forgets what it has seen. In those cases only the manual's wait helps.

**Tests.** `TestSwitchoverRightAfterTheCopyNeedsForceIfItWouldExpireAGroup`, and `TestGroupThatIsNewerThanTheStandbyRestartsAfterAPromptSwitchover`, which expects the failure.
