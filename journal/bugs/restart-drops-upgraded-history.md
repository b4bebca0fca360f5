# After an upgrade from the first release, a restart expired new history

Case `restart-drops-upgraded-history`, found by an independent model tester of the change stream, and by one of backups and upgrades.

**Symptom.** A time after the upgrade was accepted, and gave `cursor_expired` once a node had restarted.

**Cause.** Writes of the first release have no commit time, so each owner that met one started the history at its own takeover, even if the
manifest had an earlier start.

**Fix.** The first owner stores its start at once, and a stored start wins. It follows all untimed writes, because that upgrade stops all
nodes.

That left an owner that dies before this PUT. Its successor now starts the history just before the first timed write that it has inherited, or else at
its own takeover. No owner accepts a time until a start is stored, so a later start expires none that was accepted.

A time in each epoch's start entry would do both, but such a cluster is still at version 2, whose start entries have none.

**Cost.** One PUT of a manifest for each upgraded shard. Until then, reads of a past state get `unavailable`, which clients retry, and polls with `since` wait.

**Tests.** `TestTakeoverKeepsHistoryAfterUntimedWrites`, `TestUpgradedHistoryOutlivesOwnerWithoutManifest` and `TestUpgradedShardAcceptsNoTimeUntilItsStartIsStored`.
