# Nodes that were all down contended for the map

Case `down-nodes-contend-for-map`, found by an independent model tester of the core, with random faults.

**Symptom.** Five of seven nodes had only the links of a chain, and its middle node lost the bucket. Two pairs could have served, but writes failed for all 45 s of a run, through 1,000 maps.

**Cause.** A decision marked the last member down, and its own side had to be healthy for 500 ms before it was up. Any process can take a map in which nobody is up, and each new controller restarted that delay.

**Fix.** A decision that would leave nobody up readmits its healthy supporters at once. That alone left 15 to 16 s: the readmission counted as the arrival of a cold start, so
the controller awaited the absent nodes for 7 s. Only a new process now starts that wait.

A tester of that fix then showed `two-chains-contend-for-map`. In a chain of seven, each side had three voters, but could leave only two of them up, so the other side outvoted it in turn.
Voters that are down and suspect each other now count once; `TestChainOfThreeLeavesMapToPair` tests that.

**Cost.** None that was measured.

**Tests.** `TestDecisionThatEvictsLastMemberReadmitsItsSupporters` and `TestScenarioPairServesAfterBridgeOfChainLosesBucket`.
