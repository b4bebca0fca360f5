# A restarted majority missed 15 s on a slow bucket

Case `slow-puts-majority-restarts`, found by an independent model tester of the core. It was a gap in [an earlier fix](slow-puts-three-restarts.md).

**Symptom.** With PUTs of 2 s, two of three or three of four nodes crashed and restarted at once. Most shards took about 17 s to accept writes.

**Cause.** Only a waiting shard's owner and target owner listed its streams early. The controller gave the shards to the surviving follower, and to any new process. Those
ran the stream's LIST, the seal and the tables' LIST in sequence, and so also missed the first update for activations.

**Fix.** Every replica of a waiting shard lists early. A process that has not joined does so for all waiting shards, if at most 16 members are down.

**Failed attempts.** With the surviving replicas alone, 4 of 24 shards on three nodes still took 17 s. Adding the new processes of the replicas' nodes left 15.5 s on four simulated nodes.
The first guess was the minority's wait of 3 s. It stays, because it lets the larger side of a partition act first.

**Cost.** A joining process sends up to 16 LISTs, and one more GET for each shard that it then recovers.

**Open in large clusters.** Without the limit, the LISTs of a cold start would grow with the square of the node count. With it, a restart of 23 of 24 simulated nodes took up to 15.9 s.

**Tests.** `TestScenarioRestartedMajorityIsWritableInTimeWithSlowPuts`. `TestLargeRestartedMajorityIsWritableInTimeWithSlowPuts` is expected to fail.

**Fixed** for large clusters too, by [previews](seal-previews.md): 24 seeds took at most 13.6 s, and that test now passes.

**That fix was incomplete.** An independent model review ran 96 seeds, and four took 15.4 to 15.5 s. In the one that was traced, a shard with a surviving follower went to a node that was neither its replica nor its
target owner. That node had no early listing, so it had no preview either, and the controller held the other activations for it. A recovery that must seal now starts the listing itself if a replica is up, which excludes cold starts.
The 96 seeds then took 9.0, 11.5 and 13.6 s at least, in the median and at most, against 9.0, 13.5 and 15.5 s. The test runs 48.
