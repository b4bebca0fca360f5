# The state at a time changed after it was read

Case `future-time-omits-writes`, found by an independent model tester of a record of clients' requests.

**Symptom.** An export or rollback at a time 1.5 s ahead succeeded at once. A write then committed before that time, and a second export
differed.

**Cause.** A time may be 2 s ahead, so that a caller can pass its own present, but nothing waited for it.

**Fix.** The owner holds the first page until the cluster's clock is 1 s past the time, unless the shard already has a later commit time.
Waiting for the owner's own clock would not do: a successor's may be 1 s behind the cluster's. The owner also raises its next commit time
above the time, against clocks that are set back. `CheckPastTime` waits for the time too, because `export --all` lists the accounts after
it.

**Cost.** A read of a time within the last second waits up to 1 s on a shard without a later write, and one of a future time up to 3 s. The
raised commit time is not stored, so it does not help if most clocks are set back and the owner changes as well.

**Tests.** `TestStateAtFutureTimeIncludesWritesUntilThen`.
