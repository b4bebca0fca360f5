# Fast clocks on most nodes expire records early

**Found by** the design of [expiry](../decisions/expiry.md), which recorded it as a limit.

**Symptom.** With most clocks fast, as from one bad time server, records were deleted for good up to 15 minutes early.

**Cause.** The bucket's clock caps the time up to which records are deleted, but with the 15 minutes of slack that S3 allows a signature.

**Fix.** The slack is 15 s. A reading of the bucket's clock lags by up to a second and a request's latency, and writes are refused once requests take 9.4 s.

**Cost.** Nodes cannot tell their own fast clocks from a slow one of the bucket. If the `Date` of its responses lags by over 15 s, a request that meets an expired record gets `unavailable` for the excess.
Where records expire continually, that can last until the clock is corrected. A refusal can be repaired, and a deletion cannot.

**What remains.** Records expire up to 15 s early. Without any slack, right clocks would give `unavailable` for a second or more after each expiry. If the bucket's clock is fast too, nothing shows the error.

**Why some slack must stay.** Take a run in which the nodes' clocks are fast by d, and one in which the bucket's is slow by d. Every node has the same inputs in both. For a record whose time has passed on one clock and not on the other,
a delete is wrong in the first run and a result in the second, so only a refusal is right in both. A `Date` has whole seconds, so a third run with right clocks has the same inputs for d up to a second.
An account whose records expire continually always has such a record. So a node either deletes early in the first run, or never answers for that account in the third.

| Slack | Result in the simulator's tests of expiry and clocks |
|---|---|
| None | No early expiry. But `TestUnreadRecordsExpireFromMemtablesAndTablesUnderAnyOwner` fails with right clocks |
| 2 s | All pass, and records expire up to 2 s early. Not kept: it leaves the bug, and a store whose clock is 3 s slow would make such an account unavailable for good |

**Tests.** `TestClocksMinutesAheadOfBucketExpireNothing`. `TestClocksSecondsAheadOfBucketExpireNothing` is expected to fail.
