# Fast clocks on most nodes expire records early

**Found by** the design of [expiry](../decisions/expiry.md), which recorded it as a limit.

**Symptom.** With most clocks fast, as from one bad time server, records were deleted for good up to 15 minutes early.

**Cause.** The bucket's clock caps the time up to which records are deleted, but with the 15 minutes of slack that S3 allows a signature.

**Fix.** The slack is 15 s. A reading of the bucket's clock lags by up to a second and a request's latency, and writes are refused once requests take 9.4 s.

**Cost.** Nodes cannot tell their own fast clocks from a slow one of the bucket. If the `Date` of its responses lags by over 15 s, a request that meets an expired record gets `unavailable` for the excess.
Where records expire continually, that can last until the clock is corrected. A refusal can be repaired, and a deletion cannot.

**What remains.** Records expire up to 15 s early. Without any slack, right clocks would give `unavailable` for a second or more after each expiry. If the bucket's clock is fast too, nothing shows the error.

**Tests.** `TestClocksMinutesAheadOfBucketExpireNothing`. `TestClocksSecondsAheadOfBucketExpireNothing` is expected to fail.
