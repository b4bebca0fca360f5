# A replaced owner told consumers that they had caught up

Case `stale-owner-says-caught-up`, found by an independent model tester of the change stream, and by one who checked a record of clients'
requests.

**Symptom.** An owner that was cut off from its peers answered polls with no change, `has_more` false and no stalled shard, while its
successor took writes.

**Cause.** Only a shard with items needed its followers' confirmation.

**Fix.** Every shard of a reply does, or it counts as stalled, and the client then looks for new routes. A reply drops its unconfirmed
shards after 50 ms only if a shard with something to report is confirmed. If an idle shard counted too, one with slower followers would
never deliver.

**Cost.** One round trip to the followers for each empty reply. It waits up to 1 s for a shard whose followers are connected but silent.

**Tests.** `TestScenarioStaleOwnerReportsNoConsumerAsCaughtUp`, `TestUnconfirmedShardIsNotCaughtUp`.
`TestConfirmedIdleShardDropsNoItemsOfSlowerShard` guards the 50 ms rule.
