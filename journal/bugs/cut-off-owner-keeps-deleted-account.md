# An owner without a network kept a deleted account

Case `cut-off-owner-keeps-deleted-account`, found by an independent model tester of [the previous fix](disconnected-successor-keeps-deleted-account.md).

**Symptom.** An owner lost its peers and the bucket, and the account was deleted at the next owner. After three times `--erasure-delay`, its cache files still had the value. A restart without the bucket kept them too.

**Cause.** It never learned the new map, so its shard stayed open, and an open shard always claimed its tables. A starting node opened its cache only once the bucket had answered.

**Fix.** A node that has been isolated for a quarter of the delay releases the claims of its open shards until the isolation ends. It serves nothing meanwhile. The retention of an earlier process's files counts from the start of the process, and ends also during the wait for the bucket.

**Cost.** A node returns with an empty cache after 9.5 minutes of isolation, or 2 minutes of waiting at its start. It cannot tell the latter from an outage of the whole bucket. Nodes that serve through such an outage keep their caches.

**Open.** If most nodes lose the bucket but the owner keeps it, a successor among them is not isolated, and keeps its copy. The erasure query gives `unavailable` meanwhile. Dropping a manifest that is older than the owner's hint would also empty caches after a hint just before a total outage.

**Tests.** `TestOwnerEmptiesCacheOnlyDuringLongIsolation`, `TestNodeThatWaitsForBucketRemovesCacheFiles`, `TestWaitForBucketCountsTowardCacheRetention`.
`TestConnectedSuccessorWithoutBucketErasesAccount` is expected to fail.

**Closed.** A failed load no longer counts as a confirmation, so that successor drops the shard after a quarter of the delay, and the retention adds up across restarts. See [expiring PUTs](../decisions/expiring-puts.md#caches).
