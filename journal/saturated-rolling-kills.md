# Rolling kills on saturated processors can miss 15 s

An independent model tester scripted `saturated-rolling-kills`: shards were unwritable for up to 17 s, which `bench` reported as up to 26 s.
**The outage is still open.** A new owner serves only after it has loaded the whole log; see [the earlier attempts](saturated-failovers.md).

**The measurement is fixed.** `bench` ended an outage only on its own probe, which an overloaded client sheds, and counted every success for shard 0.
An outage now also ends when its shard acknowledges a write that began after the failure. `TestOnlyLaterWriteOfSameShardEndsOutage` tests that.

**Not landed.** A prototype accepted unconditional writes before the old log had arrived, and paused background work. Its probes waited 2.1 to 5.0 s
instead of 11.5 to 15.6 s. It leaves reads and conditional writes waiting, and changes exactly-once retries and the peer protocol. There was no time to
prove that safe. One later run without it had an outage of 5.3 s on a machine without stolen time, so the failure depends on the machine.

**Test.** `TestLongRollingKillsOnSaturatedProcessors` is expected to fail intermittently.
