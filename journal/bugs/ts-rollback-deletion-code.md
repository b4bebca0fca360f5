# A TypeScript rollback gave the wrong code for a deletion

Found by an independent model tester of the clients.

**Symptom.** An account was deleted between two writes of its rollback. TypeScript gave `outcome_unknown`, and the other interfaces the documented `condition_failed`.

**Cause.** It converted every failure after the first write.

**Fix.** `not_found` after a write becomes `condition_failed`, as in Go.

**Cost.** None.

**Test.** "a deletion between the writes of a rollback fails its condition" in `changes.test.ts`.
