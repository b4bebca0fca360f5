# A cache that failed to open kept erased accounts

Found by an independent model tester of the operator's tools.

**Symptom.** A node started while its cache disk hung. The disk recovered, an erasure was confirmed, and the account stayed in that node's files until its next start.

**Cause.** The catalog of a cache that had not opened was empty, and so reported that it held nothing. Files with unknown names had a similar fault: the node's watermark held back only shard 0 for them.

**Fix.** Either state now counts as unerased for all shards. Each update retries the listing and removes the files. Only a directory that provably does not exist delays nothing.

**Cost.** While a node runs with a directory that it cannot list, no erasure is confirmed, as with a disk that hangs later. The disk cache still stays off until the next start.

**Tests.** `TestFilesOfDiskThatStalledAtStartAreUnerasedUntilRemoved` and `TestDirectoryThatCannotExistDelaysNoErasure`.
