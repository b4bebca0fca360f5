# Owners without a lease still kept their shards

Case `slow-gets-expire-lease`, found by an independent model tester of [the fix for expired leases](expired-lease-keeps-shards.md). It needs `--declare-dead-after`.

**Symptom.** An owner whose GETs took longer than its lease refused every request for as long as that lasted. So did three of five nodes whose GETs of the map failed.

**Cause.** A slow read of the map renews nothing, but was no failure, so the node reported no stall. And a stalled majority counts as an overloaded bucket unless its probes fail too.

**Fix.** A process without a lease also reports a stall if its last read took over half of the lease. A failed read counts like a failed probe.

**Cost.** A node that is down is not readmitted while its reads are that slow.

**Tests.** `TestScenarioOwnerWithSlowLeaseRenewalsIsReplaced` and `TestScenarioMajorityThatCannotRenewLeasesIsReplaced`.

This rule and its tests went with the second lease. Under [one lease](../decisions/one-lease.md), peers renew such an owner's lease.
