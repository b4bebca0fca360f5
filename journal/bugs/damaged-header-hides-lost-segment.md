# A damaged header hid a lost segment

Case `damaged-header-hides-lost-segment`, found by an independent model tester of the fixes to damaged logs. `bfcf4f5` has it too.

**Symptom.** After a kill of all nodes, the bucket lost segment 1 of 8, and a bit flipped in the last header. `verify` and `backup` passed. The restart sealed slot 1 and deleted the later segments,
with 7 of 8 flushed writes.

**Cause.** Only the last header was asked whether a gap had been flushed, and a damaged one counted as "no".

**Fix.** The last intact header decides. If no header after the gap is intact, the gap still looks like a PUT that never arrived, as do the lost last segments of a dead process.

**Test.** `TestDamagedLastHeaderHidesNoLostSegment`.
