# After an upgrade from the first release, a restart expired new history

Case `restart-drops-upgraded-history`, found by an independent model tester of the change stream, and by one of backups and upgrades.

**Symptom.** A time after the upgrade was accepted, and gave `cursor_expired` once a node had restarted.

**Cause.** Writes of the first release have no commit time, so each owner that met one started the history at its own takeover, even if the
manifest had an earlier start.

**Fix.** The first owner stores its start at once, and a stored start wins. It follows all untimed writes, because that upgrade stops all
nodes.

**Cost.** One PUT of a manifest for each upgraded shard. If the owner dies before that PUT, the history starts at the next takeover.

**Tests.** `TestTakeoverKeepsHistoryAfterUntimedWrites`. `TestUpgradedHistoryOutlivesOwnerWithoutManifest` shows the death before that PUT, and is expected to fail.
