# A switchover right after the initial copy leaves consumers no way to continue (open)

Found by an independent model tester of the clients.

**Symptom.** Within about 70 s of a standby's copy, a switchover makes `group --restart` and the named `since` give `cursor_expired`, even for a consumer that had caught up. Nothing is skipped silently, but consumers must be rebuilt from an export.

**Cause.** The restart time is a minute before the consumer last caught up, and a copied shard has no history from before the end of its copy.

| Option | Verdict |
|---|---|
| Begin the copy two minutes earlier in the source's log | The copy reads only current records, so the shard is no prefix until it has replayed to the checkpoint. Its history cannot start before that, or reads of the past would be wrong |
| A smaller margin | It covers writes that are unflushed for 30 s and the clocks' errors, so it would skip writes |
| Refuse a switchover until the history is two minutes old | It would cover consumers that have caught up, but also delays every cluster without consumers, which the standby cannot tell apart. A consumer that lags by more fails anyway |
| Separate starts of the history for the stream and for reads of the past | With the first option this would fix it. It needs a new field in the manifest. Not built |

The manual's procedure now has the wait.

**Test.** `TestGroupRestartsAfterASwitchoverRightAfterTheCopy`, which expects the failure.
