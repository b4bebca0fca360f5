# An owner without a lease keeps its shards

Found by a new phase of the simulator, in which the controller's requests for the map keep failing. It was a regression from [the lease](paused-replicas-declared-dead.md).

**Symptom.** With `--declare-dead-after`, an owner whose GETs of the map failed refused every request for as long as that lasted.

**Cause.** Only a read of the map renews the lease. The owner's other requests and its probes succeeded, so it reported no stall, and nobody evicted it.

**Fix.** A process reports a stall while its lease has expired and its last read of the map has failed. No cost is known.

**Test.** `TestScenarioOwnerThatCannotRenewLeaseIsReplaced`.

This rule and its test went with the second lease. Under [one lease](../decisions/one-lease.md), peers renew such an owner's lease.
