# A majority or a declared owner trusts a map whose later versions are lost

**Found by** the review of [the map's commit point](../decisions/map-commit-point.md), which had rejected a check for its cost.

**Symptom.** The bucket rolls `map` back and loses the later numbered objects. Two scripts showed what follows:

- Three of five nodes were paused or cut off, while the other two wrote and flushed in a new epoch and then crashed. The three gave the lost version a second content.
- An owner and a follower had been declared dead. They renewed their leases from the old map, and confirmed each other's stale reads.

**Cause.** Only a cold start and a minority compared the map with the streams, and only the candidate for controller did. The evidence was in the bucket in both cases.

**Fix.**

1. A majority makes that comparison too, after a pause or failing polls of 3 s. That is the time that a minority waits before it updates the map.
2. A lease that has expired resumes only after a listing of the process's own stream shows no seal. A declaration follows at least 5 s without a renewal. A recovery
   that has no answer from a set that the old owner needs seals its stream first. If reads of the map fail, a majority's revalidation suffices, because it rests on no object.

| Option | Result |
|---|---|
| A majority checks after every gap | Not run. Each pause of 1 s voids a running check, so a saturated controller might never update the map |
| Every process checks all streams after a gap | Not built: three requests for each pair of nodes after each outage. Only a process's own seal concerns its lease |
| A revalidation that a peer passes on resumes the lease in an outage | That peer may have read the old map |

**Wrong step.** At first a majority planned no update during its check. A controller whose own GETs failed then never counted as stalled, and nobody replaced it: 2 of 4,600 seeds missed P5.
An update that waits for the check now counts as one that has failed (`TestControllerWhoseReadsFailDelaysNoFailover`).

**Cost.** The first update by a process that had such a gap waits for a LIST and a GET of each stream, in parallel. A node that was paused or cut off for 4 s refuses requests for
one more LIST. If that happens in an outage of the bucket, a node without links to a majority refuses reads until the outage ends.

An independent model tester found that only a failed read of the map counted as an outage. With failing or hanging listings, a paused node refused reads despite its links to a majority.
A check for a seal that fails, or four that hang, now count too. The test is `TestPausedNodesServeReadsWhileListingsFail`.

Another found the same for failovers: after a pause of all nodes, none happens while every node's LISTs fail. That stays, and `TestFailoverAfterPauseOutlastsFailingListings` expects it.
Only a listing shows a stream that the map lacks, so an update without one could lose flushed writes, as in the first script.

**What remains, and why.** If the bucket also loses the seals and flushes, or loses the versions before those are stored, then it and the running processes equal those of a run in which the
others crashed before the update. The shard must serve in that run, so it does in both. A commit and its loss within 3 s can likewise fall between two polls.

**Tests.** `TestMajorityDoesNotUpdateMapThatLacksFlushedEpoch`, `TestDeclaredOwnerServesNoStaleReadAfterRollbackOfMap`, `TestExpiredLeaseResumesOnlyAfterLaterSealCheck` and
`TestOnlyMajorityResumesExpiredLeaseInOutage`. `TestDeclaredOwnerServesNoStaleReadAfterRollbackOfWholeBucket` is expected to fail.
