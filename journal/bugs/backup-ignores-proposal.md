# `backup` and `verify` ignored the proposal of a rolled-back map

Found by an independent model tester of the control plane. **Fixed.**

**Symptom.** After a [rollback of the map](map-rolled-back-to-copy.md), `verify` said that it "lacks epoch N". The runbook's repair for that, a backup and a restore, lost 40 of 40 flushed writes that a start would have kept.

**Cause.** Only a starting node looked for a newer proposal.

**Fix.** If the streams have an epoch that the map lacks, both tools read the newest proposal as the map. `backup` then has the writes. `verify` checks the bucket against the proposal, and names the map and its repair, a start.

**Not built.** Using any newer proposal, as a start does. In a running cluster it can be that of a swap that loses. A start settles that with its own swap, but these tools must not write to the source.

**Cost.** One LIST and one GET for each read of a rolled-back map.

**Tests.** `TestBackupReadsTheProposalOfARolledBackMap` and `TestVerifyNamesTheProposalThatRepairsARolledBackMap`.
