# Two stalled frames delayed small reads

Case `two-stalled-frames-block-gateway`, found by an independent model tester who followed the others' leads.

**Symptom.** Two clients stopped within writes of 4 MB. After one PUT of 1 MiB, a gateway's small reads from that node waited 5 s.

The cause, the fix and the cost are those of [the truncated frames](truncated-frames-block-gateway.md). The read no longer waits. If both clients have sent 4.0 of
4.1 MB, and so really hold the memory, it waits 0.7 s.

**Tests.** `TestTruncatedFramesReserveOnlyWhatTheyHaveSent` and `TestStalledLargeFrameLosesItsTurn`.
