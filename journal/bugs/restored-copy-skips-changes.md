# On a copy of a restored cluster of version 2, revisions were reused

Case `restored-copy-skips-changes`, found by an independent model tester of the fixes to the core. It was a gap in [the fix for unfinalized copies](unfinalized-copy-skips-changes.md).

**Symptom.** The second version had restored a cluster twice, which put its epochs six days ahead of the clock. It was upgraded without finalizing, copied, written, and started
on the copy. All five discarded revisions were issued again, and a later cursor skipped five writes.

**Cause.** A cold start adds the epochs' lead to the clock, but a map of version 2 had no time from which to count it. Both histories took the next free epoch.

**Fix.** Once its epochs are ahead of the clock, such a map has that time in its skippable frame. It costs eight bytes.

**Rejected.** The next epoch that equals the clock modulo a restore's step needs no stored time, but can use up 2^20 epochs in one start.

**Test.** `TestColdStartOnCopyOfVersion2CountsFromItsLead`.
