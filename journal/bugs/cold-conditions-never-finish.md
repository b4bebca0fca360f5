# Work on many cold records starts again every 10 s

Found by an independent model tester of the storage: a write of 3,000 adds on counters in the bucket failed on every attempt for 110 s.
A review named atomic reads of many lists, and the list of collections, as likely further cases. Both were real.

## Cause

A lookup ended after 10 s, or about 600 records, and the next began at the first key. The lists of an atomic read ran in sequence, and the client
cut each attempt to 10 s whatever its caller allowed. A page of collections took one to four GETs for each of up to 1,000, in sequence.

## Options

- A longer timeout for lookups. A write has no timeout on the wire, its caller retries meanwhile, and the largest takes longer than a request ID lives.
- More GETs at once. That moves the size at which it fails, and takes more of the reads' memory.

## Fix

- The results of a lookup belong to its conditions, not to its request (`evaluation/progress.go`). Any write with the same ones shares them, while it runs and for a minute after
  an interruption. Checkpoints update them, so they never become stale. The exception is a write into the key range of an append, as by an import.
  Unused results count against the memtable limit, and beyond an eighth of it all but the latest are dropped.
- The reads of an atomic query run in 32 tasks, and both clients allow it up to a minute.
  They need one instant, so at first a repeat began anew. An attempt of over 32 reads now leaves its results (`reader/atomicprogress.go`). A repeat takes those whose keys nobody has written since,
  and that have no expired record. It begins anew only after a merge has put a later write into the account's oldest run.
- A page of collections ends early after 2 s, for clients that accept early ends.

The case's write applies after 48 s. A repeat also [continues the search for expired records](expiring-account-delays-waits.md) behind a condition on the account's revision.

## Tests

`TestRepeatedLookupResumesAndSeesAllChanges`, `TestAtomicListsReadBucketInParallel`, `TestRepeatedAtomicReadResumesAndSeesAllChanges`, `TestPageOfColdCollectionsEndsBeforeItsTimeout`.
