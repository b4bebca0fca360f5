# Heartbeats that waited for a pause set the time back

Case `queued-heartbeats-set-time-back`, found by an independent model tester of the core.

**Symptom.** An owner resumed from a pause with megabytes of its peers' frames queued, just before those peers resumed too. It gave a write a commit time 2 s before its request, so a rollback left that write.

**Cause.** A heartbeat's clock counted if the link's last echo was recent. That time has an allowance for the process's own pauses, so after one tick the old heartbeats passed.

**Fix.** The heartbeat's own echo must be recent, or its connection new.

**Test.** `TestHeartbeatsThatWaitedForOwnPauseLeaveClockAlone`.
