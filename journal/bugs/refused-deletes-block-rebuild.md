# One expired record ended every rebuild from a cluster that refuses writes

Two independent model testers found it: one with sessions, and one with a consumer group's lease, whose mark expires. It is [an earlier bug](expired-record-blocks-rebuild.md) in another form.

**Symptom.** After the bucket had lost the map, `rebuild` and `export --all` ended with "the shard cannot delete an expired record". With a leased group, `rebuild` copied no account at all.

**Cause.** The earlier fix covered one reason for a refusal, the shard's own corruption. A lost map or a bucket that takes no PUT refuses the deletes for as long.

**Fix.** A node cannot tell a lasting refusal from an outage, but an operator can. So a query can allow the omission of expired records whose deletes the shard has refused.
`rebuild` does so for the damaged cluster's revisions and exports, `export --all` for its exports, and a node for a group's marks. `rebuild` asks the history only for edits, which need no delete.

| Option | Why not |
|---|---|
| Omit after any long refusal | An ordinary outage would give replies that precede an expiry's delete |
| Let every export omit while the map is damaged, as on a corrupt shard | It was built first, and the simulator's checker rightly rejected it in 1 of 600 seeds. It also misses a bucket that refuses PUTs |
| Give `data_corrupt` for a lost map | `rebuild` would give up every account with an expired session |

Such a read no longer records the omitted records as an empty range, which would have hidden them from other lists.

**Cost.** The permission is a value of `if_not_revision`, which the previous release ignores. If the damaged cluster still runs that release, `rebuild` cannot read such an account. It names it as damaged and goes on,
if the refusal names a damaged object, and otherwise ends as before. Each such account takes the request's timeout.
In an outage too, those two commands can omit an expired record before its delete is logged. Applications' reads and exports stay `unavailable`.

**Tests.** `TestRunCopiesClusterThatCannotDeleteExpiredRecords`, `TestOnlyAnExpiryThatDamageBlocksCountsAgainstTheAccount` and `TestShardThatRefusesDeletesOmitsExpiredRecordsOnlyOnRequest`.
