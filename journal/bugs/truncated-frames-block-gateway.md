# Incomplete frames stopped other clients

Case `truncated-frames-block-gateway`, found by an independent model tester of the TypeScript client and security.

**Symptom.** 64 connections with a monitor token each sent 20 KB of a 1 MB frame. After one large PUT, a gateway's small requests to that node failed for about 25 s.

**Cause.** A frame's turn reserved its declared size, and lasted 5 s whether or not it progressed. The stalled turns ran one group after another, and a connection that waited
for a turn was not read. The same fixed times, 5 s and 30 s, ended frames that progressed on a slow link.

**Fix.**

| Rule | Reason |
|---|---|
| A frame gets memory only when it has input, and for at most twice what has arrived | A declared size costs nothing |
| It grows only if all of it fits beside what the others hold | The last frame to grow can always finish, so incomplete frames cannot deadlock |
| New frames pass one that waits only as far as they leave it room | A large frame does not starve |
| Progress is 16 KiB: in 30 s, or in 1 s for a frame whose memory another waits for. The newest stalled frame goes first | A slow link works |
| A frame that has waited 1.5 s gets `buffer_full`, and its rest is skipped | Slow senders may now hold memory for long, and the requests behind a waiting frame must not wait for them |
| While a frame arrives or waits, the node sends map version 0 every 500 ms | The client's ping is behind that frame |

No small request fails in the case, nor if each connection sends 990 KB.

**Cost.** A large frame is copied about once more. `qshard-check storage overload` with 4 MiB writes on 64 connections, for 12 s, with four nodes of 256 MiB on four shared cores, alternating:

| | Served | Failed | Peak memory, MiB |
|---|---|---|---|
| Before | 253, 260, 256 | 0 | 228, 229, 228 |
| Now | 249, 251, 245 | 0 | 226, 225, 224 |

A refused frame is uploaded in vain, and again when it is retried. While two slow uploads of 4 MB held the memory of a 512 MiB node, a gateway's PUTs of 1 MiB got 429,
and a small read behind each waited 1.3 s.

**Tests.** `TestTruncatedFramesReserveOnlyWhatTheyHaveSent`, `TestSlowFrameKeepsItsTurnAndBlocksNoSmallRequest` and `TestSlowFrameGetsNoticesAndNoTimeout`.
