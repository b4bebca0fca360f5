# A rollback of deleted large records exceeded the memory limit

Case `rollback-exceeds-memory`, found by an independent model tester of the clients.

**Symptom.** A dry run over six accounts, each with 128 deleted records of 1 MB, took a 256 MiB node to 471 MiB.

**Cause.** A batch was bounded by the values that the scan had seen, which are none for a delete. It then copied 128 past values outside the
memory of reads, for a page that takes four.

**Fix.** Lookups only locate values, and a batch fetches up to 4 MiB; see [past-read-never-ends](past-read-never-ends.md).

That alone still gave 489 and 303 MiB. A profile showed 11 GB of allocations in about 3 s: pages grew by copying, reads refused each other
after most of their work, and a client read a whole page to find that its write was full. A page now reserves and allocates its memory
before it loads values, and clients ask only for about as many rows as still fit. Three runs then peaked at 222 to 225 MiB, from about 211
before the rollback. They had four cores to themselves, like the run with 303 MiB.

**Cost.** See there.

**Tests.** `TestDifferenceReadsOnlyTheValuesOfItsPage`.
