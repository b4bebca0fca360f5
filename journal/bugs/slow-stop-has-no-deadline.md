# A clean stop took over 30 s on a slow bucket

**Found by** an independent model tester, as a lead.

**Symptom.** With PUTs of 3 to 6 s, stops took up to 42 s. A repetition on six nodes gave 35.4 and 31.6 s.

**Cause.** Each stage had its own timeout: 20 s for the handoff, 1.5 s for the map's record, 5 s for the root and 5 s for HTTP requests. The flush and the seal, which have none, add three PUTs.

**Fix.** The last three stages share a deadline 29 s after the signal. A node that owns no shard and is not the controller ends its handoff once three PUTs would no longer fit. The same stops then took 29.1 and 25.5 s.

**Cost.** With PUTs of over 3 s, a node can leave before its roles as a follower are replaced. It did so after 20 s before. A late stop leaves the second copy of the map to the controller, unless all nodes stop.

**Not fixed.** If every PUT takes 6 s, the simulator's stop takes 33.7 s, because the node still owns shards. An earlier end would make those shards wait for a failover, and their 15 s come first.

**Tests.** `TestScenarioCleanStopSharesOneDeadlineWithSlowPuts`, which expects the failure with PUTs of 6 s, and `TestStopDeadlineCountsFromStartOfStop`.
