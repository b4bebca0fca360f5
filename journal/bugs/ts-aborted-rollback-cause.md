# An aborted TypeScript rollback had the wrong `cause`

Case `ts-aborted-rollback-cause`, found by an independent model tester.

**Symptom.** After a rollback's first write, an abort gave `outcome_unknown` whose `cause` was an inner error, not the signal's reason.

**Cause.** `Rollback.apply` wrapped the error of the interrupted step.

**Fix.** It passes that error's own cause on, as the Go client does. No cost is known.

**Test.** "a rollback that is aborted after a write has the signal's reason as its cause".
