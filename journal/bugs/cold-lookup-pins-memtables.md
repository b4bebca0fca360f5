# A slow lookup or read keeps memtables that no budget counts

Found by an independent model tester of the storage. One write added to 400 counters that were only in the bucket, while other accounts of its shard got large puts.
The owner reached 444 MiB under a limit of 256.

## Cause

A running lookup kept every memtable with its account that a checkpoint retired, and each task's view kept those of its start. One small record keeps a whole memtable.
Only the memtables of exports were counted.

## Options

- Only count them. That keeps the limit, but one slow read then takes the memory of all writes until its timeout.
- Copy the account's rows for every task. Most tasks end within one GET, and would pay for nothing.
- Restart such tasks without a copy. They would keep the next memtables instead.

## Fix

- A lookup keeps no retired memtable. At each checkpoint it takes from them the new state of the records that it names.
- Each attempt of a task declares its memtables (`reads/pins.go`), and they count against the memtable limit from their retirement to the attempt's end.
  That covers reads, past reads, pages of exports, lists of accounts and lookups.
- Beyond a quarter of the limit, those attempts are restarted, once, on a copy of up to 256 KiB of their account's entries. What is larger stays, and is counted.
- A write that waits for a lookup is charged for the lookup's own arrays too.

The case peaks at 224 MiB. The cost is one repeated attempt of a slow read beside heavy writes.

The first form of the fix also restarted past reads. A copy has only each key's newest row, so such a read omitted a record or gave a later value. The simulator found
that in seed 1000000183, before any release. A past read now keeps its memtables, which are counted.

## Test

`TestSlowTaskKeepsNoUncountedMemtable` follows the entries with weak pointers. Its first failures after the fix came from the test's scheduler, which kept ended tasks.
`TestSlowPastReadKeepsReplacedRows` covers the past read. Its first form passed without the fix, because the checkpoint had moved the replaced row to a table.
