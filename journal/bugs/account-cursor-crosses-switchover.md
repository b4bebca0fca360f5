# A cursor of the list of accounts omitted accounts after a switchover

Found by an independent model tester of standbys, with [clients-mix-state-of-two-clusters](clients-mix-state-of-two-clusters.md).

**Symptom.** A caller that paged through the accounts across a switchover into more shards missed some and got others twice, without an error.

**Cause.** The list is ordered by shard, and the cursor was only the last name. The new cluster continued at that name's shard in its own order. Only the iterators remembered the shard count.

| Option | Verdict |
|---|---|
| Continue in the source's order | A page would merge several shards, for a case that happens once. Starting again costs one listing |
| Hide the count in a form that released nodes ignore | The released TypeScript client requires the exact encoding |
| **Append the shard count, and refuse another** | Chosen |

**Fix.** A cursor is `NAME.SHARD_COUNT`, and gives `cursor_expired` in a cluster with another count. A cursor without a count may come from a source of the previous release, so a standby or a promoted cluster refuses it.
Before cluster version 6 the HTTP API gives and accepts the short form, since the caller's next request may reach an old node.

**Cost.** Clients and nodes of `82685606` refuse a long cursor with `invalid_argument`. In a promoted cluster, a listing over HTTP that spans the finalization must begin again. At version 5 the HTTP API keeps the fault.

**Tests.** `TestCursorOfAccountsExpiresWithItsShardCount`, `TestCursorOfAccountsExpiresAtASwitchoverIntoMoreShards`, and `iteration.test.ts`.
