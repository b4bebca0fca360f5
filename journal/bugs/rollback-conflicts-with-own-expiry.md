# A rollback was in conflict with a delete that it had caused

Found by undoing a deploy that gave permanent records a short expiry.

**Symptom.** 10 of 10 rollbacks reported a conflict and left the record absent, though no one else had written. Resuming keeps a conflict.

**Cause.** The record had expired, but no sweep had deleted it yet. The rollback's write had a condition on its revision. To evaluate that, the owner first logged the delete.
The condition then failed, and the next plan found a delete after the rollback's start.

**Fix.** A difference says whether the present record has an expiry. The plan then protects it like an absent key, by a position of the log, which needs no lookup of the record. No clock takes part.

**Left at first.** A delete that the sweep or a reader logged after the start was still a conflict, because tables did not tell an expiry from a user's delete.
[expiry-counts-as-edit](expiry-counts-as-edit.md) added the mark that an exact rule needs.

**Test.** `TestRollbackReplacesExpiredRecordsThatAwaitTheirDelete`.
