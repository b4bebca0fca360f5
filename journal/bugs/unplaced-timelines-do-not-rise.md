# Two cold starts before the first placement commit an unreadable map

Found by one of 4,000 new [seeds](../decisions/seeds-catch-mutations.md).

**Symptom.** A new cluster had too few nodes to place its shards. It restarted with a fast clock, and again with the right one. The controller then committed a map that no node could decode.

**Cause.** Each start began a timeline above the shards' highest epoch, which was still 0, and at the clock's epoch. So the second began below the first, and the decoder requires rising epochs.

**Fix.** A timeline also begins above the last skip of epochs.

**Test.** `TestColdStartsBeforeFirstPlacementRaiseTimelinesWithAnyClock`.
