# Failing GETs starved the failovers of half a cluster

Case `half-cluster-failover-starves`, found by an independent model tester of the core. `b8152a39` did not have it.

**Symptom.** With one of two feeds down, PUTs of 2 s and 40% of the GETs failing, a further failover took 15 to over 70 s.

**Cause.** A controller without a majority [checks the streams](../decisions/map-commit-point.md) after each failed poll of the map, and a further failure cancels that check.
A poll had one attempt for each of its two GETs, so two thirds failed, and a check of several seconds hardly ever ended.

**Options.** Letting a check outlive a failed poll repeats an earlier wrong guess: the gap may follow its reads. Counting only 4 s without a successful poll as a gap would
still fail about one interval in five at this error rate. Both treat an unanswered request as a gap, when the fault is that it is not repeated.

**Fix.** The controller, and a candidate that is about to succeed it, repeat each GET of a poll up to 8 times. That takes about 2 s, so such a poll proves as much as a slow one.
In an outage of the bucket this one node sends more GETs.

**Result.** The case passed three times, with 27 failovers of at most 10.9 s. In the simulator none of 400 seeds missed 15 s.

**Test.** `TestSporadicGetErrorsDoNotStarveFailoverOfHalfCluster`.
