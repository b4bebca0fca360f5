# A dry run of `declare-dead` omitted a shard whose recovery had just begun

**Found by** one failure of `TestDeclareDeadReleasesWaitingShards` in a race build. The dry run fell just after an update of the map that gave the waiting shard a new epoch.

**Cause.** Until its new owner reports whom it waits for, a shard counts as recovering, and only waiting shards counted as at risk. The log's times suggest this; the run was not repeated.

**Fix.** A recovering shard is at risk too if the running nodes cannot recover one of its active configurations.

**Test.** `TestShardIsAtRiskBeforeItsRecoveryNamesWhomItAwaits`.
