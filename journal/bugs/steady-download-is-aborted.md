# An idle node aborted a steady HTTP download

Case `steady-download-is-aborted`, found by an independent model tester of the clients.

**Symptom.** An export that was read at 16 kB/s was closed after 4.2 MB, although the API allows 30 s for each 64 to 128 KiB.

**Cause.** Each write has 30 s. But the kernel's send buffer grew to 4 MB, and it woke the writer only once a third of that had drained.

**Fix.** HTTP sockets have a `TCP_NOTSENT_LOWAT` of one chunk, so a write waits only for the chunks just before it. Bytes in flight are not limited.

**Rejected.** Extending the deadline while the kernel's queue shrinks needs a timer for each write, since a timeout ends a TLS connection. One write could then
hold the result budget for minutes.

**Cost.** More wake-ups for large replies, and one system call for each connection. Throughput was not measured. The kernel no longer takes a whole
reply of a few MB, so a slow client holds its share of the result budget for longer, and the 30 s limit now applies to such a reply too.

**Test.** `TestBlockedWriteContinuesAfterTheClientReadsAFewChunks`.
