# Clients mix the state of two clusters

Found by an independent model tester of standby clusters. All cases take plain use of a client that has the endpoints of a source and of its standby.

| Case | Symptom |
|---|---|
| `import-overwrites-edits-after-switchover` | An import that ran through a switchover into more shards overwrote over 90% of users' edits, and revived deleted accounts |
| `valid-cursor-expires-on-standby` | A valid cursor got `cursor_expired` while the source restarted, or with `AllowStale` |
| `erasure-check-ignores-primary` | A standby said that a deletion was undone, and a stopped source went on answering |
| `past-reads-ignore-primary`, `ts-calls-ignore-primary` | About half of past exports, rollbacks and TypeScript backfills failed |
| `waiting-read-misses-switchover` | A wait stayed on the stopped source for 56 s |

The new tests found three more. A standby answered `GetGroup` from its stale copy, and confirmed the `DeleteGroup` of a group that it lacked. An export could continue in the other cluster.
A second run of an import refused the `--state-file` of the first.

**Cause.** The dispatcher moves every pending call to the new cluster, which is right only for a call that stands alone. Operations of several steps had to notice the move themselves, and few did.
The backfill keyed its own writes by the source's shard, so in the new primary its write in one shard hid a user's edit at the same position of another.
`runOnPrimary` covered a few operations, and ignored the result of its probe. That probe was a read of an account, which a standby answers with `AllowStale` and which a scoped token may not send.

**Fix.** It has the same three parts in Go and TypeScript.

1. A call can be **bound** to a cluster, through its context or its limits. The dispatcher fails it when it leaves that cluster, so no shard count, position or snapshot can reach the other one.
2. `runOnPrimary` binds an operation, and repeats it after a move. It returns `permission_denied` or `cursor_expired` only if a probe has shown that the cluster is the primary. The probe is a query of a shard's
   history range, which every token may send and no standby answers. Every request that a node runs for a client takes this path. An unknown outcome in the first cluster stays unknown.
3. Only a primary answers for an erasure or a group, and a stop wakes the waiting reads. An HTTP error has `not_primary`, so that a client repeats a request that one late node has refused.

A backfill continues in the new primary with an empty set of own writes, as a later run would, and finds the earlier ones by their markers.

Any cluster answers an operator's request, so no refusal leads it to the primary. The client therefore probes first, but only if a welcome gives a reason: its cluster is a standby or has stopped, or an endpoint
belongs to the other one. It waits for 1 s, or 4 s before a change, because the request must also work on a standby with a dead endpoint and while a switchover is stuck.

**Options.**

| Option | Verdict |
|---|---|
| Take the shard count anew in the backfill | It fixes one operation, and leaves a window between the move and the new routes |
| Find the primary before each operation | It costs each one a round trip, and a stale list of accounts must work while the source is down |
| Publish empty routes at a move | Callers that divide by the shard count would each need a check. `waitForRoutes` compares the cluster instead |

**Wrong guess.** A bound read that led equal reads passed its failure on to the unbound ones. A failure for a move is now never shared.

**Cost.** One more query before a client returns `cursor_expired`. An operator's request to a standby waits as above if one of its endpoints is down. An export of a past time no longer continues after a switchover into the same shard count, since the source's loss reports are out of reach.

**Fixed later.** [The cursor of the list of accounts](account-cursor-crosses-switchover.md), and [a client that sends only an operator's requests](operator-client-stays-on-source.md).

**Tests.** `TestEveryCallReachesThePrimaryAcrossASwitchover` and `primary.test.ts` run every method before, during and after a switchover, and fail for a method that they lack.
`client/primary_test.go` has the single cases on scripted nodes.
