# The brownout frame reused a released frame's number

Found by reading the difference to `82685606`, before any release had the fault.

**Symptom.** None in a test: the golden frames and the rolling upgrade began at cluster version 4. By the code, a node of `82685606` would close
its link to a newer one on frame 52 or on an append with a held index, and the newer one on the older's frame 52. Both appear only with slow PUTs.

**Cause.** The [redesign of brownouts](../decisions/brownouts.md) replaced `FrameDelivery` by `FrameBrownout` under the same number and cluster version,
while version 5 was still unreleased. It was then released without that change.

**Options.** Keeping both designs at version 5 would need the deliveries' code again, only for the hours of an upgrade.

**Fix.** Cluster version 6. The brownout frame is 53 and needs it, and frame 52 is ignored. Until the finalization, a cluster behaves in a brownout as one of version 4:
followers upload their own copies, and writes are refused once one is 4 s old.

**Tests.** `TestDeliveryOfClusterVersion5IsIgnored`, `TestFollowerAnnouncesBrownoutFromClusterVersion6`, the golden frames of version 5, and
`TestLongRollingUpgrade/82685606`. A sixth of the simulator's seeds start at version 5, and fail on a frame or an object that it does not allow.
