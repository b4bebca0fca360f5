# One failed GET lifted the fence of a paused majority

Case `one-failed-get-lifts-fence`, found by an independent model tester of [the fence's third version](fence-escapes.md).

**Symptom.** Three of five nodes were paused, declared dead, and resumed behind a partition. One GET of the map got a 500, and they served stale reads for 0.5 s.

**Cause.** One failed read counted as an outage of the bucket, in which a majority confirms the map.

**Fix.** It takes three, about a second apart. A majority that cannot read the map for that long remains [unfenced](paused-replicas-declared-dead.md).

**Cost.** After a pause of most nodes during an outage of the bucket, reads resume about 2 s later.

**Test.** `TestFalselyDeclaredMajorityReadsMapFirstAfterPause`.
