# `promote --force` left a source whose nodes were starting

Found by an independent model tester of standbys. It is the rest of [promotion-stops-draining-source](promotion-stops-draining-source.md).

**Symptom.** The source's nodes had restarted during an outage of its bucket. `promote --force` exited with 0, and when the bucket returned both clusters accepted writes.

**Cause.** A node without a map serves no pull, and so takes no stop. The standby saw that such nodes ran, but `--force` skipped that evidence. If one node still answered the check, the standby did not look at the others at all.

| Option | Verdict |
|---|---|
| A starting node writes the stop to its cache directory | It does not know its cluster's ID yet, so a standby with a wrong endpoint would stop it. Nodes of the previous release and those with an empty disk would still serve |
| The new primary goes on sending stops | The source serves between its start and the next stop, and for good if the link is down then |
| **Refuse the promotion, as for refused credentials** | Chosen. The operator states only that unreachable nodes will not serve, and these are reachable |

**Wrong guess.** The first fix refused beside a running node only if that node reported its bucket as down. A second after the outage began it did not, and three of four nodes missed the stop.

**Fix.** Every check asks each HTTP endpoint. A promotion is refused while one is starting, unless the source reports a stop already.

**Cost.** The operator must end such nodes or block the link to them, which is step 1 of the manual's procedure. A check of a source that answers waits up to 1 s for a silent endpoint.
The standby cannot tell a starting node that is not among its endpoints from a paused one.

**Tests.** `TestForcedPromotionIsRefusedWhileTheSourcesNodesAreStarting`, `TestPromotionIsRefusedIfAStartingNodeWouldMissTheStop`.
