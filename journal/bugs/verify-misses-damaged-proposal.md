# `verify` missed a damaged proposal that stops every start

Suspected by a developer from reading the code, and reproduced in a unit test.

**Symptom.** With a damaged [proposal](map-rolled-back-to-copy.md) that is newer than the map, every node exited at its start. `verify` did not name it, and the runbook had no repair.

**Cause.** `verify` read a proposal only if a stream had an epoch that the map lacks, and then ignored its damage.

**Fix.** `verify` names it, and the runbook says when to delete it. A start still fails, and names the object, because that proposal can be the only evidence of a rollback.

**Cost.** One LIST in `verify`.

**Test.** `TestVerifyNamesADamagedProposalThatStopsAStart`.
