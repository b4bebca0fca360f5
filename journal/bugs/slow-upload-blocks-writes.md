# A slow upload blocked other large writes

Case `slow-upload-blocks-writes`, found by an independent model tester of the gateway's fixes.

**Symptom.** During one chunked upload at 1 KiB/s, another account's PUTs of 20 kB got 429 until the test ended.

**Cause.** A body reserves its declared size, or the limit if it is chunked, before it arrives. The fix of `waiting-body-gets-400`
restarts the timeout for each 16 KiB, also while others wait for that memory.

**Fix.** An upload that has held its share for 30 s gets 503 at its next read if another request waits for the budget. Otherwise it continues.

**Cost.** Such an upload must be repeated. Others can still get 429 until then. Slow readers of replies have no such rule.

**Test.** `TestSlowUploadReleasesBudgetToWaitingRequest`.
