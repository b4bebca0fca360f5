# Steady exports of large values were aborted

Case `steady-exports-are-aborted`, found by an independent model tester of [the fix](steady-download-is-aborted.md) that exposed it.

**Symptom.** Of 40 clients that each read an export of 2.1 MB at 100 kB/s, 13 were aborted.

**Cause.** An export that could not yield its slot for lack of memory was ended when one send took 2 s. A send is a whole record, and its progress did not count.
An export that had yielded was also ended if it waited for its `timeout` to get a slot again.

**Fix.** The 2 s count from the last chunk, and an export whose reply has begun waits for its turn.

**Wrong guess.** The first change alone left one abort in 40, which we blamed on TCP windows that open in steps. With 5 s instead of 2, there were up to four.

**Rejected.** Without the timeout, clients that have stopped reading would hold all slots for 30 s, and new exports would be refused.

**Cost.** Slow readers keep their slots, so a new export can get 503 instead.

**Tests.** `TestExportWithoutMemoryToYieldEndsOnlyWithoutProgress` and `TestExportThatHasYieldedWaitsForSlotBeyondTimeout`.
