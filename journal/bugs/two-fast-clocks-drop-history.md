# Two fast clocks dropped history

Case `two-fast-clocks-drop-history`, found by an independent model tester of the core.

**Symptom.** Two of seven nodes had clocks that were four days fast. After a pause of the others, or a partition, of 3 s, history of 40 s gave `cursor_expired` for good. So it did after two kills among five nodes.

**Cause.** The cluster's time moved to the median of the clocks that a node heard at that moment, if there were [at least two](one-fast-clock-drops-history.md). A fault thus made a minority decide.

**Fix.** It has two parts.

- A watched peer that is silent counts for the previous time, so that losing peers moves no time. That also protects commit times and cursors.
- History expires only by the earlier of the cluster's time and the bucket's. That covers dead peers, and even fast clocks on all nodes.

**Rejected.** Requiring a majority of the members: a node hears about eight of 60. Letting silent peers hold the time unconditionally: with half of the nodes down, a suspended
machine's time would then lag for good. A change toward the bucket's time is therefore accepted as before.

**Cost.** A bucket with a slow clock keeps history for that much longer.

**Tests.** `TestClusterTimeIgnoresMinorityWhileOthersAreSilent`, and `TestFastClocksOfAllNodesKeepHistory` in the simulator.
