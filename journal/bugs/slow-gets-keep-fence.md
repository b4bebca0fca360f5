# Slow GETs kept a healthy cluster fenced

Case `slow-gets-keep-fence`, found by two independent model testers, of the core and of [the fence](fence-escapes.md).

**Symptom.** GETs took over 4 s, and most nodes paused or were cut off for 5 s. All requests were then refused for as long as the GETs stayed slow, although all nodes were up.

**Cause.** After its confirmation had expired, a node accepted a majority only after three failed reads of the map. A slow read did not fail, and its confirmation had expired on arrival.

**Fix.** Reads that return too late count like failed ones. None counts that began before a pause of 4 s, since its map may precede a declaration. In the case, all shards now serve after 7 s.

**Cost.** None that was measured.

**Tests.** `TestMajorityServesAfterPauseWithGetsBeyondIsolationTimeout` and `TestReadsFromBeforeSecondPauseLiftNoFence` in the simulator.
