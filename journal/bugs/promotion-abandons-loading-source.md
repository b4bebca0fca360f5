# A promotion gave up on shards whose history the source was loading

Found by an independent model tester of the [handover's fixes](promotion-leaves-source-running.md). `82685606` has it too.

**Symptom.** With the standby 20 s behind and GETs of 2 s, `promote --force` stopped a healthy source and kept 45,000 of its 400,000 flushed records, with loss reports.

**Cause.** The answer "loading" counted as nothing, and 3 s of it sealed the shard.

**Options.** Never counting it would hang a promotion whose source has lost its bucket, which is the case that promotions are for. A fixed time for each shard would
give up on those whose loads wait for the memory of others.

**Fix.** Loading counts only after 30 s in which none of the node's shards has had a load end. A failed load counts at once, as before.

**Cost.** If the source runs, its bucket hangs and the standby is behind, a promotion takes up to 30 s longer.

**Test.** `TestHandover/loading`.
