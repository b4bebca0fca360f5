# A falsely declared majority with a slow bucket escaped the fence

Found by an independent model tester of the control plane. **Fixed for GETs of under 4 s.**

**Symptom.** Three of five nodes were cut off from the others, their bucket requests took 2 s, and an operator declared them dead. For 0.5 to 5 s they served stale reads, and acknowledged writes that were lost.

**Cause.** A majority confirmed its own map until it adopted the one that showed it as down, and gave results for 4 s more. The [declaration's delay](paused-replicas-declared-dead.md) leaves 1 s for that adoption,
which needed the controller's poll and the GET of a proposal.

**Fix.** A process stops giving results as soon as it reads or receives a map that does not show it as up. An owner reads the map every second once it has for 1.5 s suspected a member that is still up.

**Cost.** A process that is wrongly marked down no longer serves for 4 s more. Each owner sends a GET a second while a suspected peer is not yet marked down.

**What remains.** GETs of 4 s or more equal a majority without the bucket, as in `TestFalselyDeclaredMajorityServesNoStaleRead`: until the first returns, it sees what it would in an outage, in which it must serve. An owner that watches no node beyond the partition learns of the map only once a peer has adopted it, which takes two GETs.

**Test.** `TestFalselyDeclaredMajorityWithSlowBucketServesNoStaleRead` in the simulator. `TestFalselyDeclaredMajorityWithLateMapServesNoStaleRead`, with GETs of 8 s, is expected to fail.

**Closed** by [one lease](../decisions/one-lease.md), which refuses the declaration of a majority without `--force`.
