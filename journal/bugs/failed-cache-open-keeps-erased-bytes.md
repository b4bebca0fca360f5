# A cache that failed to open kept erased accounts

Found by an independent model tester of the operator's tools.

**Symptom.** A node started while its cache disk hung. The disk recovered, an erasure was confirmed, and the account stayed in that node's files until its next start.

**Cause.** The catalog of a cache that had not opened was empty, and so reported that it held nothing. Files with unknown names had a similar fault: the node's watermark held back only shard 0 for them.

**Fix.** Either state now counts as unerased for all shards. Each update retries the listing and removes the files. Only a directory that provably does not exist delays nothing.

**Cost.** While a node runs with a directory that it cannot list, no erasure is confirmed, as with a disk that hangs later.

**The cache stayed off.** Status said that the job is retried, but only the removal was. An update now opens the directory once it has no unknown file, and then each minute. The chunk size and the
index depend on the disk and are read without a lock, so a new catalog takes over the claims. Starting with guessed sizes was rejected: a small chunk on a large disk costs memory for the rest of the process.
A node's capacity is part of its registration, so it keeps the weight of one without a disk until the next start.

**Tests.** `TestDiskThatStalledAtStartIsOpenedLater`, `TestDirectoryThatCannotBeCreatedAtStartIsOpenedLater`, `TestFilesOfDiskThatStalledAtStartAreUnerasedUntilRemoved` and `TestDirectoryThatCannotExistDelaysNoErasure`.
