# An account's revision did not show an expiry until its delete was logged

Cases `backfill-revives-expired-record`, `lead-cases resumed-export-omits-records` and `application-cases rollback-counts-expired`, and a condition without a script.
Independent model testers found them in the tools, a record of clients' requests, an application, and other systems' reports.

**Symptom.** For up to a second after `expires_at`, and longer for tables: `if_account_revision` held; a backfill stored the old value for good; a dry run named
a record that no read returned; and an export that continued on a new owner omitted records of its revision, with exit code 0.

**Cause.** Only a request that returned or tested a record logged its delete first. These four depend on records that they never name.

**Fix.** One search, `checkUnexpired`, precedes every use of an account's revision and every query for changed keys. A difference treats a due present record like a list does.
A resumed export that would omit anything thus gets a new revision, which released clients already refuse.

| Option | Why not |
|---|---|
| Log all deletes before a revision is returned | A million expired records would block every read of the revision. One batch of 1,000 already makes it newer than any from before the expiry |
| Store each account's first expiry in the tables' directories | It needs a new table format, and still a scan once that time has passed |
| Trust the sweep's progress | With sessions, some table is always behind |

**Cost.** An account without expiring rows in memory, in tables without a passed expiry, pays one comparison for each memtable and run. Otherwise the request scans the account's keys,
which can need GETs where the directory used to suffice, and the node remembers the next expiry. While the shard refuses writes, the revision of an account with a due record is `unavailable`.
The list of accounts still has the logged revisions.

**Two regressions**, found by an independent model tester of this fix.

- The node remembered one time, so each expiry cost another full scan: 100 to 490 ms for a million keys, and every conditional write after a read got 412. An `ExpiryBound` now lists the next
  1,000 expiring keys, which are looked up when they pass: 2 to 5 ms after the first scan (one run). Remembering a key range was rejected, because expiring keys can be spread over the account.
  A scan recurs after those keys, after 256 expiries without a request, when a merge puts later writes into the old run, and over a memtable with a passed expiry after each write.
  Those scans [overloaded busy accounts](expiring-account-delays-waits.md), so an index that follows each write has replaced the list.
  Tests: `TestExpiryInLargeAccountCostsNoFurtherScan`, `TestRevisionFollowsEachExpiry`.
- A query for changed keys logged every due record between a chunk's first and last key, so a million blocked a backfill for 14 s. It now checks only the keys that its page covers.
  Test: `TestChangedKeysLogOnlyDeletesOfTheirPage`.

**Test.** `TestResultDoesNotDependOnWhenExpiryIsLogged` runs 17 operations with the deletes logged not yet, meanwhile, or before, also across checkpoints, merges and a takeover.
The simulator checks revisions and account conditions in every seed.
