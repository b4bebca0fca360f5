# After a pause, a commit time preceded its request

Case `commit-time-before-request`, found by an independent model tester of a record of clients' requests.

**Symptom.** A busy owner was paused for 1.1 s. Writes that were sent meanwhile got the time at which the pause began, so `since` missed
them.

**Cause.** The loop read its clock once for each iteration. The cluster's time derives from that, so the right wall clock looked wrong by
over a second. Heartbeats in the rest of that iteration were measured against the stale time too.

**Fix.** After each read of a socket, the loop takes the current time if its own lags by over 100 ms. Using the wall clock instead would let
one wrong clock store commit times far in the future. The failure detector already discounts a node's own pauses.

**Cost.** One clock reading for each socket read; not measured.

**Tests.** `TestFrameSentDuringPauseIsHandledAtLaterTime`. The case then found no early time among 76,128 writes and 29 pauses.
