# drain-silently-dropped

**Found by** an independent model tester of the operator's tools.

**Symptom.** `drain` exited with 0, or said that the drain continues, but nothing drained. The controller had crashed just after the
request, or PUTs had failed for 55 s.

**Cause.** A node confirmed the request at once, and kept it only in its memory, for 30 s.

**Fix.** The node replies once the map has the drain. After a crash or an expiry, the client repeats the request until its timeout, and
then reports an unknown outcome. The command also notices a node that has restarted, and so no longer drains.

**Cost.** The reply takes one update of the map.

**Test.** `TestScenarioExpiredRequestsAreNeitherConfirmedNorApplied` in `internal/testing/sim`.
