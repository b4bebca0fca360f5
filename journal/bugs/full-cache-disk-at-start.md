# A node that starts on a full cache disk owns no shard

Found by an independent model tester of the operator's tools. The node owned none of 20 shards, even after the space was freed.

`measureCapacity` took a present limit of 0 for the absence of a disk, and runs once for each process. It now asks whether the cache has a disk. `TestDiskCapacityIgnoresFreeSpaceAtStart` shows it.
