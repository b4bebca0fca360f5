# Steady exports of large values were aborted

Case `steady-exports-are-aborted`, found by an independent model tester of [the fix](steady-download-is-aborted.md) that exposed it.

**Symptom.** Of 40 clients that each read an export of 2.1 MB at 100 kB/s, 13 were aborted.

**Cause.** An export that could not yield its slot for lack of memory was ended when one send took 2 s, although the API allows 30 s for each chunk.
An export that had yielded was also ended if it waited for its `timeout` to get a slot again.

**Fix.** Only the 30 s apply, and an export whose reply has begun waits for its turn.

**Failed attempts.** Counting the 2 s from the last chunk left one abort in 40, and 5 s left up to four; those came from the second cause. With that fixed too, a further tester
had 8 aborts at 50 and 25 kB/s. TCP shows a reader's progress in steps, so no short timeout tells a slow one from one that has stopped.

**Cost.** Once stalled exports have used up the memory for waiting, further ones keep their slots for 30 s instead of 2 s. New exports can get 503 meanwhile, as they can behind slow readers.

**Tests.** `TestExportWithoutMemoryToYieldEndsOnlyWithoutProgress` and `TestExportThatHasYieldedWaitsForSlotBeyondTimeout`.
