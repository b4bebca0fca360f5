# An old or foreign map lifted the fence

Suspected by a developer from reading the code, and reproduced in the simulator only.

**Symptom.** A falsely declared owner and follower served stale reads again once the bucket had an older, foreign or divergent map. Conversely, an owner that had read a divergent map which showed it as down
still refused all requests after the right map was put back.

**Cause.** A poll renewed the lease and confirmed the process's map whatever it had read. Only the adoption checked the lineage. The fence lasted until the adoption of the divergent map's version.

**Fix.** A poll that finds no descendant of the process's map counts as failed. A newer divergent map that does not show the process as up still fences it, but only until it next reads a descendant.

**Cost.** Such a map now acts like a missing one: reads need a majority of the nodes, and stop after `--declare-dead-after`.

**Limit.** A map that is rolled back to the process's own version, or to a later one from before the declaration, [cannot be told from a current one](map-rolled-back-to-copy.md) by a poll.

**Tests.** `TestMapOfOtherLineageLiftsNoFence`, `TestDivergentMapFencesOwnerUntilMapIsRestored`. `TestMapFromBeforeDeclarationLiftsNoFence` is expected to fail.

**Closed.** With cluster version 5 a poll also asks for [the next number](../decisions/map-commit-point.md), so a rollback of `map` lifts no fence, and `TestMapFromBeforeDeclarationLiftsNoFence` passes.
