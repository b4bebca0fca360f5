# A standby's restart hid its lag

Case `standby-restart-hides-lag`, found by an independent model tester of standbys.

**Symptom.** After a restart the lag was 6 s for missing writes of 40 s ago. A forced switchover passed its check, stopped the source, and waited for the source's bucket.

**Cause.** A new owner counted the lag from its takeover, until a pull failed or had an age. A reply that waits for the bucket is neither. The backlog, which a forced switchover
checks, was 0 until a reply had said otherwise, and so also while no pull was sent or answered.

**Fix.** A shard is unknown until its first pull ends, which refuses a switchover. Any end of that pull gives the bound from the last commit time. The backlog is the time since
a reply last said that the shard had all flushed entries. The bound no longer stops at the standby's creation, since a shard may be replaying older writes.

Using the last commit time from the takeover on was rejected: each failover would show an idle shard as days behind, for one round trip.

The first version failed a test under load: a shard moved while its source's owner was dead, and the refusal named the lag instead of that owner. The check now looks at the source first.
It also waits up to 3 s for a shard that is between owners or reports, since the stricter check would otherwise refuse more switchovers for nothing. Waiting only for recovering shards failed another run: a new controller of the source had no reports yet.

**Cost.** A new owner that cannot reach the source shows an idle shard's lag as the age of its last write.

**Tests.** `TestHandover/restart`, `TestHandoverIsCheckedBeforeAnythingStops`.
