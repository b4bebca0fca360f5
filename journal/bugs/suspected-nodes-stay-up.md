# Nodes that suspected each other all stayed up

Case `suspected-nodes-stay-up`, found by an independent model tester of the core, with random faults.

**Symptom.** Three of four nodes lost their links to each other, but not to the controller. Most shards refused writes until the links healed, and status showed all nodes as up.

**Cause.** One decision marked all three down. No member that was up then suspected them, so they counted as healthy, and the same decision marked them up again.

**Fix.** A member's health counts only once a stored map shows it as down. Among members that are down and suspect each other, those that [explain the broken links](../decisions/slow-links.md) stay down.

**Cost.** A member that is healthy at once returns one map update later.

**Test.** `TestOneOfMembersThatSuspectEachOtherStaysUp`.
