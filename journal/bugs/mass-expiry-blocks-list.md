# A million expired records blocked every list of their collection

Case `mass-expiry-blocks-list`, found by an independent model tester from other systems' reports.

**Symptom.** Each list got 503 after its timeout, for 9 to 26 s. After 300,000 expiries the list of collections timed out too.

**Cause.** A read logs the deletes of the expired records that it passes, and a page could not end among them.

**Fix.** After 2 s or half of its timeout, or when admission refuses further deletes, a page ends before the next expired record. If it has no row, it gets a cursor row with the last deleted key.
A client asks for that with a flag in a field that released nodes ignore. Iterations continue by themselves, and such a page restarts `WithElementTimeout`.

| Option | Why not |
|---|---|
| Log one delete, and omit all records that its commit time has passed | A later owner with slow clocks would show them again, unless the shard time hid records. Then one owner's fast clock would hide live ones |
| Faster deletes | Any rate has a count that exceeds the timeout |

**Numbers.** Four nodes on four cores, a million records, single runs: no list failed, and the live record came after 9.6 s. The collections took 10.1 s, an export 7.9 s, and the account's revision under 0.1 s.

**Cost.** A page with a cursor can be empty, where a list used to take 2 to 5 s or fail. Released clients still wait for all deletes.

**Left at first.** An independent model tester found that Go's `ReadMany`, and so `POST /v1/reads`, did not set the flag. The owner also never learned the timeout of a TypeScript call
or of `WithElementTimeout`, so one under 2 s expired first. Both now send it with a page that can end early. The examples' timelines continue after a short page.

**Test.** `TestListInReadManyEndsAmongExpiredRecords`, `TestPagesEndEarlyWhileManyRecordsExpire`, `TestIterationsOutlastPagesOfExpiredRecords`, and the TypeScript client's `iteration.test.ts`.
