# A busy successor's cache keeps a deleted account

Case `busy-successor-keeps-deleted-account`, a lead of an independent model tester of the storage engine, who saw it once under overload.

**Symptom.** A node's disk cache held a deleted account's table after `--erasure-delay`. On four 96 MiB nodes at 1,000 writes a second, caches had 24 of 100 deleted accounts 10 s after it, and none with the fix.

**Cause.** A successor drops a table when it loads a manifest without it. A small or saturated node loads four at once, and always began at the lowest shard ID. While those shards changed
faster than that, the others never had a turn.

**Fix.** The shards take turns. Those that are moving to the node come first in every second round, instead of always.

**Cost.** A move's manifests get at least half of the requests, instead of all.

**Test.** `TestBusyShardsKeepNoDeletedAccountInSuccessorCache`.
