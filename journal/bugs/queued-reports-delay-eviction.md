# A slow owner's queued reports delayed its eviction

Found by the simulator: seed 8069084 at commit 282a9660. **Fixed.**

**Symptom.** All three links of an owner carried 1,000 bytes a second. Its eviction took 14.6 s, and a shard missed P5.

**Cause.** Its followers still got heartbeats in time, so only the owner knew that its entries were late. It said so after 1.2 s, but in a report that queued behind eleven others on its slow link to the controller.

**Fix.** A heartbeat tells its receiver that the sender's frames are late, and the receiver reports that link. A late heartbeat already had that effect. With this change alone, from the throttle on, the seed's eviction takes 5.7 s.

**Not built.** Sending a report only once the last has arrived would delay the steps of every failover.

**Cost.** A heartbeat has one more byte, unless its receiver runs an earlier release. Status now also names a link on which only the entries are late.

**Test.** `TestSlowOwnerIsReplacedWhileItsReportsAreQueued` in the simulator.
