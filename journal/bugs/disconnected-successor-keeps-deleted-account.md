# A successor without the bucket kept a deleted account

Case `disconnected-successor-keeps-deleted-account`, found by an independent model tester of [the previous fix](many-shards-cache-keeps-deleted-account.md).

**Symptom.** A running node that had lost the bucket still had a deleted account in its cache after twice `--erasure-delay`.

**Cause.** It learns of erasures from manifests, and a failed load left the old one in force.

**Fix.** A node that is down or isolated gives up the tables of a followed shard whose manifest it has not loaded for a quarter of the delay. An outage of the whole bucket empties no cache, since nothing is erased then.

**Cost.** Such a node returns with a colder cache.

**Test.** `TestOnlyIsolatedSuccessorEmptiesCacheWithoutBucket`.
