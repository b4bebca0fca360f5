# A past read copied every replaced row of a memtable

Case `past-read-copies-memtable`, found by an independent model tester of the clients.

**Symptom.** After 700 rewrites of 1,000 records, eight exports with `at` took a 256 MiB owner to over 400 MiB, and all failed.

**Cause.** Each page built and sorted a full row for every replaced version in memory.

**Fix.** A scan needs only two versions of a key: the last one at its time, and the first. One pass notes their row numbers by the key's
index, with no sort. In the case, all eight exports then succeeded at a peak of 221 MiB, after 220 during the writes.

**Cost.** None measured. A page still passes over the whole memtable, and takes up to 16 bytes for each of the account's keys in it.

**Tests.** `TestPastReadCopiesNoReplacedRows`.
