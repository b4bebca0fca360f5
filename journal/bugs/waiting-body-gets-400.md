# A body that waited for memory got 400

Case `waiting-body-gets-400`, found by an independent model tester of the Go client and HTTP.

**Symptom.** Valid PUTs of 1 MiB with `timeout=1m` got `invalid_argument` after an outage of 33 s.

**Cause.** One deadline of 30 s covered the whole request, including the node's own wait for its budget. It also ended uploads that progressed
on a slow link. A reply of 1 MiB had one such deadline too.

**Fix.** A client has 30 s for each 16 KiB, and only the time that the node spends in a read counts. A reply renews its deadline for each chunk.
Renewing on any byte would let a client hold a body's memory for a byte in 30 s.

**Cost.** A slow upload holds its share of the budget until it ends, and other large bodies can get 429 meanwhile.

**Tests.** `TestWaitForBodyBudgetDoesNotCountAsUploadTime`, `TestSlowUploadSucceedsAndKeepsConnection`, `TestSlowDownloadOfLargestValueSucceeds`
and `TestUploadOfSingleBytesTimesOut`.
