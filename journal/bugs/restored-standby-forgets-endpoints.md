# A restored standby could not restart without `--standby-of`

A lead from an independent model review.

**Symptom.** The manual says that a standby can restart without the flag. One from `restore --as-standby` exited instead, however long it had followed.

**Cause.** Only the creation of a map stored the source's endpoints, and a restore knows none.

**Fix.** While the map has none, each node reports its own, and the controller stores the first that it gets.

**Test.** `TestRestoredStandbyFollowsFromItsBackup`.
