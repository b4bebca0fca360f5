# A busy node closed healthy connections to its peers

**Found by** an independent model tester who followed leads from the code.

**Symptom.** With over 256 ready sockets and large frames from several peers, a node reset 15 to 25 peer connections in 30 s.

**Cause.** A connection that waits for the memory of its frame is not polled for input, so `read` took any call in that state for a failure of the socket. But `pollPeers` and
`readBackloggedPeers` also call it, and a peer could begin to wait between the two.

**Fix.** A read of a waiting connection does nothing. Only `EPOLLERR` or `EPOLLHUP` ends it. `pollPeers` also skips a backlogged peer, which had got twice its reads.
Skipping it alone would have left the same trap for the next caller.

**Test.** `TestWaitingPeerIsClosedOnlyByFailureOfItsSocket`.
