# A reverse list returns deleted records

Case `reverse-list-revives-deleted-record`, found by an independent model tester of the reads from tables. It needed no fault.

**Symptom.** Reverse lists of 5 of 4,000 accounts had deleted records, overwritten values and repeated keys, out of order. Such a scan could record a false empty range, after which forward lists and
exports omitted live records. On a node with a small disk it could also fill the heads, which then gave wrong gets, even after a restart.

**Cause.** A partition identifies its summaries by 16 bits of a collection's hash, and noticed a collision only if it had both collections. A reverse scan begins in the partition after a collection's last
row if that row ends one. There it took another collection's summary, and told the merge that the run had no key above that summary's last.

**Fix.** A summary that ends before the previous partition's last key is not the collection's, so the scan skips its partition. Any other summary is still a true limit of the run's rows. A forward scan
reaches that partition last, and was right.

**Rejected.** Ignoring the summaries of that partition would cost a GET for each old run of a large collection. A wider hash would not help the stored tables.

**Cost.** One comparison for each partition. The format is unchanged.

**Stored heads.** Those of earlier releases [are rewritten](stored-heads-revive-deleted-record.md).

**Other hashes.** The filters only add reads, and the memory cache and the request index compare whole keys. Memtables identify an account by 128 bits and a collection by 64, with a secret seed.
A request's key includes 64 bits of its account's hash, and the write's digest covers the name too. That digest [had a gap of its own](digest-misses-checksummed-values.md).

**Tests.** `TestListsOfCollectionsWithOneSummaryHashMatchModel`. `TestReadsThroughHeadsMatchModel` and `TestCollidingCollectionsMatchModel` have colliding names too. Without the fix, 10 of the latter's 30 seeds fail.
