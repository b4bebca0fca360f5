# One node's wrong clock refused valid writes, and ended consumers everywhere

**Found by** an independent model tester. With one of three clocks 2 minutes off, each HTTP write through that node got 400, and 6 of 12 group consumers exited, since clients send polls to any node.

**Cause.** A node generated request IDs by its own clock, and owners check them by the cluster's.

**Fix.** Each tick gives the node's client the cluster's time, from which it goes on by the monotonic clock. Making the node unready was the other option, but it serves rightly otherwise.

**Test.** `TestGatewayGeneratesIDsByTheClustersTime`. No test offsets the clock of a real node, so only the tester's script covers the tick.
