# wrong-advertise

**Found by** an independent model tester who followed up the others' leads, as `small-cases wrong-advertise`.

**Symptom.** A node restarted with an `--advertise` port on which nothing listened. It got shards that no client reached, and `/readyz` was 200.

The cause, the fix, its cost and the test are those of [blocked-inbound-port](blocked-inbound-port.md). The node is admitted before the
first probes end, so it can hold shards for a few seconds.
