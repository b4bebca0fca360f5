# Long names took checkpoints, merges and consumers beyond the memory limit

Cases `checkpoint-repeats-account-name`, `merge-ignores-index-size` and `change-intervals-exceed-memory`, found by an independent model tester of the storage engine.

**Symptom.** Valid writes took a node of 256 MiB to between 340 and 1,080 MiB. Under a cap, each new owner repeated the checkpoint and died in turn.

**Cause.** Three budgets trusted an estimate, and nothing checked it against what was built.

| Job | The estimate | What it missed |
|---|---|---|
| Checkpoint | The rows before compression, as an upper bound | An account of 2 KiB with 10,000 collections has three rows in a block, and each block repeats its name |
| Merge | The blocks and the accounts | With compressible keys of 512 bytes the index is most of a table. A step loaded that of every table that it overlapped, a plan those of 16 tables, and an output's size omitted it |
| Load of history | The decoded blocks | An entry repeats the collection in each operation |

**Options.** Better estimates alone would leave the next unforeseen shape of data unbounded. Key blocks could count a repeated account once, but a reader of the previous
release would then decode 600 KB for a block of 3 KB.

**Fix.** Each job measures what it holds, and stops at its reservation.

- A table's size includes its metadata while it is built, and a checkpoint's step begins a new table at its limit, as a merge's does.
- A step reserves its blocks and its metadata, and ends when either reaches a table's size. A plan holds no more metadata than the size of one table, or 2 MiB. Where metadata is over an eighth of a table, a step fetches only the
  partitions of its key range, for one more round trip.
- A load of history counts its entries. Beyond its reservation it keeps nothing more, and waits for the right amount. That repeats its GETs, so the first estimate now adds 128 bytes a row.

**A wrong first version** ended a step by the sum of both. That made a third more tables where metadata dominates, and slowed merges enough that one seed of
`TestCollidingCollectionsMatchModel` failed. Leaving out metadata up to a quarter of the blocks did not help.

**Result.** The peaks in the cases, under 256 MiB: 224 (204 under a cap), 228 and 220 MiB.

**Tests.** `longnames_test.go`. The package's other tests also passed once with the partial fetch forced for every table.
