# A node that no client can dial gets its shards back

Case `unresolvable-node-regains-shards`, found by an independent model tester of [the fix](slow-lookup-marks-peers-down.md) that causes it.

**Symptom.** Nodes advertised host names, no name server answered, and one of six paused for 6 s. A quarter of the accounts then got `unavailable` until the run ended, 39 s later. Before that fix the node stayed down, and the outage took 1 s.

**Cause.** Peers reach the node at its endpoint in the map, so it is marked up. Clients, also those of the HTTP API, can dial only its name.

**Why that fix stays.** With one silent name server, which is more common, a partition of 5 s stopped a shard for over 40 s without it, and for 10 s with it. With none answering, that partition stopped a shard in both builds.

**Fix.** The Go client keeps its [earlier answers](../decisions/one-resolver.md).

**Test.** `TestNodeIsRedialedWhileNameServersFail`.
