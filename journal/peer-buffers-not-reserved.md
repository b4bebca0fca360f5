# Peers' buffers have no reservation

Bug `peer-buffers-not-reserved`, recorded by the project from reading the code; see [memory-limit.md](memory-limit.md). **It is open.**

**Cause.** Each peer's incomplete frame and send buffer are outside every limit, so many peers with large frames can take a small node beyond `--memory-limit`.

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

**Why it is not fixed.** Peers could take turns for large frames as clients do, but heartbeats wait behind such a frame. On a saturated link the wait would exceed `--silence-timeout` and cause failovers,
and a shorter wait would bound nothing there. Senders need credit from the receiver, or frames in parts, which changes the peer protocol. We built neither.

**The excess with a full disk.** The same journal records one run that reached 109 of 96 MiB after its disk had filled. We ran `qshard-check storage overload --duration 4s --memory-limit 96MiB --shards 512`
once more, with the stand-in and six caches on a file system of 900 MiB, which was full at the end. The highest peak of its 13 loads was 91 MiB. That does not explain the earlier run.

**Test.** `TestPeersIncompleteFramesHaveBoundedMemory` is expected to fail.
