# A large write over a slow link never ended

Case `slow-link-write-never-ends`, found by an independent model tester of the Go client and HTTP.

Another model tester showed the same in TypeScript, as case `ts-client slow-link`.

**Symptom.** A write of 1 MiB needs 8.4 s at 1 Mbit/s. Both clients replaced the connection after 7 s and began again, without end.

**Cause.** They allowed 3 s of silence plus an upload at 256 KiB/s. Their ping waited behind the frame, and the node said nothing while it
received one.

**Fix.** The node sends a map version of 0 every 500 ms while a frame keeps arriving. Every released client ignores that version and counts
any input as a sign of life, so old clients are repaired too. Watching the client's own socket was not chosen: its buffer, or a proxy's,
can take the whole frame at once.

**Cost.** 13 bytes twice a second, during slow frames only.

**Tests.** `TestWriteOutlastsSilenceTimeoutOnSlowLink` and `TestSlowFrameGetsNoticesAndNoTimeout`.
