# The expiry of history restarted an erasure

Found by seed 1080000254 at `82685606`.

**Symptom.** A deleted account was still in a table after 166 s. One erasure had run for 128 s and failed, and each later one failed within seconds.

**Cause.** An erasure rewrites the history's tables too, and commits once. The oldest checkpoint expired meanwhile and its table was deleted, so the step for that table got a 404 and the job
started again from nothing. A shard that has been written for longer than the retention expires a checkpoint about every 10 minutes, and a large erasure can take as long.

| Option | Verdict |
|---|---|
| Expire nothing during an erasure | Continual erasures would delay the expiry, and the manifest would grow |
| Skip the steps of expired tables | The plan reads their metadata too, and a step can be in flight at the deletion |
| Delete those tables only after the erasure, like those that an export reads | Chosen. They stay for the erasure's duration, and are rewritten in vain |

**Test.** `TestExpiryOfHistoryDoesNotRestartErasure`.
