# small-cases acknowledge-through

**Found by** an independent model tester who followed up other testers' leads.

**Symptom.** `acknowledge-losses --through TIME`, with the time that the problem gives for the last loss, left the reports of that second.

**Cause.** The summary truncated the time to seconds. **Fix.** It gives the exact time, at no cost.

**Test.** `TestLossProblemGivesExactTimeOfNewestReport`.
