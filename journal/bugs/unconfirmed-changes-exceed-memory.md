# Changes that awaited their confirmation had no memory limit

**Found by** the [seeded test of valid requests at the limits](../measurements/requests-at-limits.md). A heap profile of a node of 96 MiB had 15 MB in the items of polls.

**Cause.** A poll of the change stream keeps its items until followers have confirmed the owner, which can take 1 s. An item is a copy if the write was resolved or is filtered, and one item can have 5 MiB.
Only the polls' rate of 192 MiB/s bounded their sum, on a node of any size.

**Fix.** No further poll reads its shards while the confirming ones hold as much as the share of waiting results, or 1 MiB on a small node.

**A regression, found by review.** Consumers of a shard whose followers were silent then filled that memory for 1 s at a time, and all other polls queued behind them.
On a small node, 40 of them with full pages delayed a consumer of a healthy shard by 10 s. While polls wait for the memory, one whose confirmation is 50 ms late now gives up its items.
If the confirmation comes, it reads them again and keeps them. Failing it instead would have starved all consumers behind followers that are merely slow.

**Cost.** On a small node, every four such consumers delay the others by 50 ms. With a round trip of over 50 ms and full memory, a poll reads its shards twice.

**Tests.** `TestUnconfirmedItemsHaveBoundedMemory` and `TestConsumersOfUnconfirmedShardDelayOthersBriefly`.
