# A resumed node refused a new request ID for good

Case `resumed-node-rejects-new-id`, found by an independent model tester of the Go client, and by one who checked a record of clients'
requests.

**Symptom.** After a pause of 65 s, a valid write got `invalid_argument`: its ID was "ahead of the cluster's clock".

**Cause.** The owner judged IDs by the cluster's time at its last tick, and reads sockets before it runs timers.

**Fix.** It keeps that time's offset from the monotonic clock. [commit-time-before-request](commit-time-before-request.md) covers a pause
within an iteration.

**Cost.** None.

**Tests.** `TestNewRequestIDIsAcceptedBeforeFirstTickAfterPause`.
