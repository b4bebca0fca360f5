# A TypeScript rollback to a time before the history deleted the account

Case `ts-rollback-before-history`, found by an independent model tester of the TypeScript client.

**Symptom.** On a restored cluster, `rollBackAccount` to an hour before the first write succeeded and deleted every record. HTTP refused the
same time.

**Cause.** The map of a restored or upgraded cluster has no creation time, and one shard cannot tell a time before the cluster from one at
which it was still empty. Only the Go client asked the other shards.

**Fix.** The owner holds the first page of a past export or a difference until the node's own client has run that check, and remembers the
earliest time accepted. So clients of every version are safe, and the rule exists once.

| Rejected | Reason |
|---|---|
| Port the check to TypeScript | Released clients stay unsafe |
| Store the restore's time as the creation | Hides valid history, and existing clusters lack it |
| Refuse a time before the shard's own first write | Refuses valid times on shards that were written later |

**Cost.** Only without a creation time: one check of all shards for each node and earlier time, one at a time. If that fails, the read gets
`unavailable`.

**Tests.** `TestOwnerOfRestoredShardRefusesTimeBeforeFirstWrite`, `TestOwnerWithoutCreationTimeRefusesTimeBeforeFirstWrite`. The first
version of the former asked every node, and failed the harness's check for unexplained refusals.
