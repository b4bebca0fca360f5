# `verify` repeated the error of a retained segment

A lead from a model's reading of the code, reproduced in a unit test.

**Symptom.** One damaged segment below its stream's bound was reported, counted and downloaded once for each shard that needed it.

**Cause.** The bound has [one reference for each such shard](bad-segment-keeps-later-ones.md), and `verify` read every reference.

**Fix.** It reads each key once, at no cost.

**Test.** `TestVerifyNamesASegmentOnceThatSeveralShardsRetain`.
