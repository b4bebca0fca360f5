# Peers' buffers have no reservation

Bug `peer-buffers-not-reserved`, recorded by the project from reading the code; see [memory-limit.md](../decisions/memory-limit.md). **It is fixed.**

**Cause.** Each peer's incomplete frame and send buffer were outside every limit, so many peers with large frames could take a small node beyond `--memory-limit`.

**On real nodes.** Placement gives a node about eight peers that share its shards, whatever the cluster's size. Only a saturated link took a node beyond its limit. These are nodes of 96 MiB with writes of 4 MiB:

| Load | Highest peak, MiB |
|---|---|
| A flood, on 16 and on 24 nodes | 81, 82 |
| All six owners that one node follows write at once, also while it is paused | 78, 77 |
| A flood on 12 nodes that share 2 Gbit/s | 77 |
| The same with 500 Mbit/s, where 9 writes succeeded in 25 s | 96 |
| 36 writers, 12 nodes and the bucket share 500 Mbit/s | 85, 98, 97, 93, 130, 91 |

In heap profiles of the last load, send buffers with fetch replies, hedges and appends held up to 35 MB, incomplete frames of peers and clients up to 26, and buffers for the bucket up to 20.

**Failed attempt.** A receiver gave its peers' incomplete frames a tenth of `--memory-limit`. It read and discarded a frame that did not fit, or whose sender had stalled for 300 ms while another needed the memory.
Heartbeats then wait for no memory, nothing acknowledged is dropped, and the sender repeats the frame as after any loss. The last load still peaked at 88, 90, 92, 85, 110 and 107 MiB, since send buffers had no bound.
Its six runs saved 47 writes instead of 59. In three lighter loads, the median write took 9 to 18% longer, in one run each. It was not kept.

**Fix.** Both directions reserve before they allocate, with no change of the protocol.

- A peer's frame of over 256 KiB waits in the kernel until its buffer fits. Two are always admitted, so one slow sender blocks no other, and one that is silent for 1 s while others wait loses its connection.
- An entry of over 256 KiB is encoded only when the backlog of all links has room. A fetch waits likewise, but gets a short reply whenever its own link is empty.
- A busy link no longer keeps the buffer of its largest frame.

Each direction has 9 MiB, plus a share of the heap on larger nodes. Those 18 MiB come out of the room for garbage and the runtime, so they are bounded rather than set aside. Backlogs to suspected or down peers do not count.

**Wrong guesses.** We had rejected turns because heartbeats wait behind a waiting frame. But the receiver knows that it causes that wait, and counts the peer as heard.
The first limit on sends let one slow link take all of it, which a simulator seed showed as a shard that never recovered. A link now counts for at most half.

**Result.** Twelve nodes of 96 MiB and 36 writers of 4 MiB, before and with the first limit, in parallel on a busy machine. No run of either build exceeded the limit this time, so the bound rests on the tests.

| Shared link | Highest peak, MiB: before; after | Saved writes: before; after |
|---|---|---|
| 500 Mbit/s | 88, 86; 91, 90 | 7, 7; 12, 6 |
| 1 Gbit/s | 89; 91 | 40; 40 |
| 1.5 Gbit/s | 84; 74 | 79; 83 |
| No limit | 80; 82 | 131; 122 |

**The excess with a full disk.** The same journal records one run that reached 109 of 96 MiB after its disk had filled. We ran `qshard-check storage overload --duration 4s --memory-limit 96MiB --shards 512`
once more, with the stand-in and six caches on a file system of 900 MiB, which was full at the end. The highest peak of its 13 loads was 91 MiB. That does not explain the earlier run.

**Tests.** `TestPeersIncompleteFramesHaveBoundedMemory`, `TestPeerWhoseFrameWaitsIsResponsiveAndReplacesSilentOne` and `TestLargeMessagesTakeTurnsForSendBuffers`.
