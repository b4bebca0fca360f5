# Peers' buffers have no reservation

Bug `peer-buffers-not-reserved`, recorded by the project from reading the code; see [memory-limit.md](memory-limit.md). **It is open.**

**Cause.** Each peer's incomplete frame and send buffer are outside every limit, so many peers with large frames can take a small node beyond `--memory-limit`. No real node was seen to exceed it for this reason.

**Why it is not fixed.** The clients' limit pauses a connection. A peer cannot be paused in that way: two nodes that waited for each other would deadlock, and heartbeats share the connection.
Senders would need credit from the receiver, which changes the peer protocol. There was no time for that.

**The excess with a full disk.** The same journal records one run that reached 109 of 96 MiB after its disk had filled. We ran `qshard-check storage overload --duration 4s --memory-limit 96MiB --shards 512`
once more, with the stand-in and six caches on a file system of 900 MiB, which was full at the end. The highest peak of its 13 loads was 91 MiB. That does not explain the earlier run.

**Test.** `TestPeersIncompleteFramesHaveBoundedMemory` is expected to fail.
