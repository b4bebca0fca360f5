# Failing bucket reads blocked a read from memory

Case `cold-reads-block-warm-read`, found by an independent model tester of the Go client and HTTP.

**Symptom.** While GETs failed and 128 reads of one account waited for them, the Go client never sent that account's other reads.

**Cause.** A new call queues behind its account's retries, so that it cannot take the room that they wait for. Refusals with the bucket as
their cause were exempt, but a failed GET gives `unavailable` with no cause.

**Fix.** Such a refusal of a read is exempt too. Giving it the bucket's cause on the node was not chosen: that cause means overload, so
fail-fast callers would get `buffer_full` for a passing error. The TypeScript client queues no new call behind retries.

**Cost.** While a node refuses reads without a cause, each new one gets one attempt before the budget paces it.

**Test.** `TestFailingBucketReadsDelayNoOtherReadOfTheAccount`.
