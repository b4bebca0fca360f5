# running-nodes-shown-silent

**Found by** an independent model tester of the status page.

**Symptom.** One node of an idle cluster was killed while the bucket failed every request. Status then called four running nodes silent.

**Cause.** The controller could not store the failover, and announced that it was stalled. Idle nodes did not count themselves as stalled, so they sent
their reports to a successor, and the controller had none.

**Fix.** It needed none of its own. A node now leaves a stalled controller only after it has seen the bucket work, and counts its own failed requests
as a stall (`internal/core/stall.go`).

**Test.** `TestScenarioOnlyCrashedNodeIsSilentInBucketOutage`. It fails with the mutation `promise_reports_leave_controller_in_outage`, which removes
both rules. Removing only the first did not bring the bug back.
