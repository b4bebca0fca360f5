# A full send buffer hid an export's progress

Cases `send-buffer-hides-export-progress` and `reused-connection-aborts-download`, found by an independent model tester of [the fix](steady-exports-are-aborted.md) that caused them.

**Symptom.** Of 40 exports of 8.4 MB at 200 kB/s, 9 to 11 were aborted. So were 14 of 40 later exports at 20 kB/s on such connections, without any shortage.

**Cause.** That fix lifts the socket's limit on unsent bytes. A write then returns only after a third of the send buffer has drained, and nothing set the limit again.

**Fix.** While the limit is lifted, the bytes that TCP has acknowledged count as progress, for the 2 s and for the 30 s. The limit returns when the connection is idle.
Setting it at the handler's end would make the reply's last write wait for the whole buffer. Neither case aborted an export afterwards, in one run each.

**Cost.** A goroutine and ten system calls a second for each such export.

**Test.** `TestLiftedUnsentLimitShowsProgressAndEndsWithReply`.
