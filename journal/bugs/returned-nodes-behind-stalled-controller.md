# Replicas that return can still stay down

Case `returned-nodes-behind-stalled-controller`, found by an independent model tester of [the fix for returned replicas](returned-half-stays-down.md), which left three gaps. **Fixed** by [the one election](../decisions/one-election.md).

**Symptom.** Among six nodes, the three replicas of a shard pause and are marked down. After their return the shard takes no write, which breaks P5.

| Trigger | On real nodes | Likely cause, from reading `membership/election.go` |
|---|---|---|
| The other three lose the bucket, and the replicas resume. All peer links work | Writes failed for 54 to 63 s; before that fix, for all 120 s | `countNonSupporters` counts members without the bucket, so the replicas must challenge. They are still down in their first map, so `ChooseController` passes the role to a member without the bucket, and the waits restart |
| The other three die, and the replicas resume, before `finalize-upgrade` | Down for all 60 s, in 2 of 2 runs | The challenge needs cluster version 4 |
| The other three die, only the owner resumes, and two of the dead nodes restart on new addresses | No takeover in 60 s, in 2 of 2 runs. The shard serves if the owner resumes 15 s after they start | The challenge needs `countVotes() > 1`, and a new process has no vote while its predecessor is up in the map |

The first also shows among four nodes, of which two pause. No shard awaits those two, so they never challenge, and no shard took a write until the bucket returned after 60 s.

**Fix.** Members without the bucket oppose no candidate, and are not given the role. A member that is down needs any other supporter, and no shard need wait for it. The second row ended with the cluster versions below 4.

**Tests.** `TestReturnedReplicasReplaceControllerWithoutBucket`, `TestReturnedPairReplacesControllerWithoutBucket` and `TestReturnedOwnerReplacesDeadControllerWithNodesOnNewAddresses` require a write within 15 s.
