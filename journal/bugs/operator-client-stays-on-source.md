# A client that sent only operators' calls stayed on the stopped source

Found while testing [clients-mix-state-of-two-clusters](clients-mix-state-of-two-clusters.md).

**Symptom.** A long-lived Go client with both clusters' endpoints read the status of the stopped source after a switchover, and sent drains and settings there.

**Cause.** It looked for the primary only if a welcome gave a reason. Its welcome was from before the stop, it had never dialed the standby, and a stopped cluster refuses no operator's request.

| Option | Verdict |
|---|---|
| Dial every endpoint at the first operator's call | It misses a standby that is down then, and a first call after the switchover |
| Always send the routed probe | It waits 1 to 4 s for a shard without an owner, which is when operators' calls matter |
| Mark the stop in each reply | A change has then been applied already, and old nodes mark nothing |
| **Send the probe once, to the node that gets the request** | Chosen. Released nodes refuse it too after a stop |

**A regression.** A controller that owned no shard got the probe for shard 0, and counted each status call as a `not_owner` read. An independent model review found that when
`TestRollbackResumesAfterLoss`, which has one shard, failed 14 of 18 runs. The probe now goes to the first node that owns a shard.

**Cost.** One round trip for each operator's call of a client that was connected before and has an endpoint that it has never reached, and up to 0.5 s if that node is silent. A command's first call sends none.

**Test.** `TestOperatorsCallsPreferThePrimary`.
