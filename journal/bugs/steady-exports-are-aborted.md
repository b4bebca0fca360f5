# Steady exports of large values were aborted

Case `steady-exports-are-aborted`, found by an independent model tester of [the fix](steady-download-is-aborted.md) that exposed it. **It is fixed.**

**Symptom.** Of 40 clients that each read an export of 2.1 MB at 100 kB/s, 13 were aborted.

**Cause.** An export that could not yield its slot for lack of memory was ended when one record took 2 s. Before that fix, the kernel had taken such an export whole.
An export that had yielded was also ended if it waited for its `timeout` to get a slot again.

**Fix.** An export sends a copy of one chunk at a time, so it can always yield. Without memory for the rest of its record, it drops that, and later reads the record again
(`Snapshot.UnreadRecord`) and skips what it has sent. A hash ensures that both parts are of the same record. One whose reply has begun waits for its turn.

| Failed attempt | Result |
|---|---|
| Only 2 s, or 5 s, from the last chunk | Up to four aborts in 40, from the second cause |
| That, with the second cause fixed | A further tester had 8 aborts at 50 and 25 kB/s. TCP shows a reader's progress in steps |
| No limit but the API's 30 s for a chunk | A third tester's 16 slow clients kept all slots. A fast export waited 107 s, and lost its snapshot |
| Letting it fill its socket's send buffer, and counting the 2 s from its last chunk | Exports of over about 4 MB were still aborted at under 64 kB/s |

**Cost.** In such a shortage, a slow export reads a page again for each turn. The chunk of a stalled export is in no budget.

**Tests.** `TestSlowExportOutlastsShortageOfMemory`, `TestSlowExportKeepsTheRestOfItsRecord` and `TestExportThatHasYieldedWaitsForSlotBeyondTimeout`.
