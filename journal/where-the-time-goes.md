# Where the time goes at full size

**Questions** that one machine cannot answer, because it has too few cores and no network:

1. At the brief's 180,000 writes/s, and with 20 reads for each on 30 nodes of 8 cores, what does a request wait for, and what do the machines do?
2. Does a node keep its rate and p99 as the cluster grows from 6 nodes, beside a bare echo of the same messages?
3. After the loss of a node or a power feed at that load, when do half, 90% and all of the shards serve, and why are the last ones last?
