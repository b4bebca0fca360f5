# small-cases single-rack

**Found by** an independent model tester who followed up other testers' leads.

**Symptom.** With all nodes on one rack and feed, health was `ok` and no shard was misplaced.

**Cause.** `CountMisplaced` exempted a label that all nodes share. The promise of three racks and two feeds has only one exception: misplaced shards.

**Fix.** The exemption is gone. **Cost:** a cluster with one rack or one feed has a lasting warning, which does not affect `ready`.

**Test.** `TestCountMisplaced`, two of whose cases had asserted the exemption.
