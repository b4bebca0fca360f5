# `verify` missed objects

An independent model tester of the backup tools found `verify-misses-objects`. `verify` named one of three bad segments of a stream, and passed a map on which nodes refuse to start.

**Cause.** It opened a stream as a recovery does, which ends at the first gap. It did not [compare the map with its copies](backup-trusts-old-map.md).

**Fix.** If a stream cannot be opened, `verify` reads each listed slot, and each absent one that a seal or a later header proves to have been written. A gap of over 100 slots is
named as one range, because a lost bound makes every collected segment look lost. With `--shard`, it reads all of such a stream, since the extents are unknown.

**Tests.** `TestVerifyNamesEachBadSegmentOfAStream`, `TestVerifyNamesAMapThatIsOlderThanItsCopy`.

**Later.** Since numbered objects commit the map, an old `map` alone stops no node. `TestVerifyFailsOnAnOldMapExactlyIfNodesRefuseIt` compares the verdicts with and without the later numbers.
