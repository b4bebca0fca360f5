# `ReadManyWithin` sent reads after `reserve` had refused one

Case `small-cases reads-after-refusal`, found by an independent model tester who followed the other testers' leads.

**Symptom.** `reserve` refused read 127 while read 0 was pending, and further reads were sent.

**Cause.** The loop learned of a refusal only when it reached that read.

**Fix.** The refusal itself sets the flag that each send checks. There is no cost.

**Test.** `TestNoReadIsSentAfterReserveHasRefusedALaterOne`.
