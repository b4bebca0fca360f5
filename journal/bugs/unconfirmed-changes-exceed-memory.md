# Changes that awaited their confirmation had no memory limit

**Found by** the [seeded test of valid requests at the limits](../measurements/requests-at-limits.md). A heap profile of a node of 96 MiB had 15 MB in the items of polls.

**Cause.** A poll of the change stream keeps its items until followers have confirmed the owner, which can take 1 s. An item is a copy if the write was resolved or is filtered, and one item can have 5 MiB.
Only the polls' rate of 192 MiB/s bounded their sum, on a node of any size.

**Fix.** No further poll reads its shards while the confirming ones hold as much as the share of waiting results, or 1 MiB on a small node.

**Cost.** On a small node, four consumers with full pages of a shard whose followers are silent delay the others by up to 1 s.

**Test.** `TestUnconfirmedItemsHaveBoundedMemory`.
