# The brownout frame reused a released frame's number

Found by reading the difference to `82685606`, before any release had the fault.

**Symptom.** None in a test: the golden frames and the rolling upgrade began at cluster version 4. By the code, a node of `82685606` would close
its link to a newer one on frame 52 or on an append with a held index, and the newer one on the older's frame 52. Both appear only with slow PUTs.

**Cause.** The [redesign of brownouts](../decisions/brownouts.md) replaced `FrameDelivery` by `FrameBrownout` under the same number and cluster version,
while version 5 was still unreleased. It was then released without that change.

**Options.** Keeping both designs at version 5 would need the deliveries' code again, only for the hours of an upgrade.

**Fix.** Cluster version 6. The brownout frame is 53, and frame 52 is ignored.

**The first fix was too strict.** It sent neither addition before the finalization, so no acknowledgement was held. An independent model tester found that PUTs of 3 to 6 s then
refused 42% of the writes with three of six nodes upgraded, and 78% with all, against 1% on `82685606`. Neither addition is stored, so both now go to every process whose build supports version 6.
A follower of the previous release is not told of held entries, and flushes them as usual. In one run each, none of 180 writes then failed with all nodes upgraded.
With three, 37 of 1,181 ended as `outcome_unknown`, probably since an old node's HTTP port waits only 5 s for a held write.

**Tests.** `TestDeliveryOfClusterVersion5IsIgnored`, `TestUnfinalizedBrownoutSparesOnlyThePreviousRelease`, the golden frames of version 5, and
`TestLongRollingUpgrade/82685606`. A sixth of the simulator's seeds start at version 5, and fail on a frame or an object that it does not allow.
