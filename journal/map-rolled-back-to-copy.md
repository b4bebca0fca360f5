# A map that is rolled back to its newest copy goes unnoticed

**Open.** Recorded by the project when it designed the [map's copies](absent-objects.md).

**Symptom.** All nodes die after an update of the map, and before its copy is stored. The bucket or an operator then puts the previous map back.
The cluster serves without that update, and names no damage. In the test the update is `finalize-upgrade`, so the cluster version goes back.

**Cause.** The newest copy under `maps/` is a starting node's only evidence of the map's version, and it is stored after the swap.

**Why it stays.** The copy cannot precede the swap, which may lose. Using a map only once its copy is stored would work, but adds a PUT to
each update of a failover. That was not attempted.

**Test.** `TestMapRolledBackToNewestCopyIsNoticed` in the simulator, expected to fail.
