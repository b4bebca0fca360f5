# A shard that served counted as recovering until its first flush

`TestHandover/forced` of the simulator found it, in seed 108.

**Symptom.** The source's bucket failed 0.1 s after a shard had moved. `switchover --force` was then refused for as long as the outage lasted, because "the source does not serve shard 0". Its owner answered reads throughout.

**Cause.** The controller takes a shard for recovering if its epoch is not durable and its owner reports nothing. The owner reported a recovery, and later the durable epoch, but nothing between the two.

**Fix.** An owner reports its shard until the map shows the epoch as durable. The frames are unchanged, and an older controller draws the right conclusion too.

**Cost.** A few bytes in the reports of about one second after each takeover.

**Test.** `TestScenarioShardServesBeforeItsEpochIsFlushed`. The first 300 seeds of `TestHandover/forced` pass.
