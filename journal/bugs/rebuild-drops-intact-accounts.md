# A rebuild drops the intact accounts of a damaged shard

Case `rebuild-drops-intact-accounts`, found by an independent model tester of the operator's tools.

**Symptom.** After the loss of one table, the runbook's rebuild omitted 20 of 200 accounts that the old cluster still served. Nothing named them.

**Cause.** A list of a shard's accounts needs every recent table. After `data_corrupt`, the clients skipped the rest of the shard, so `export --all` omitted those accounts. Their own exports
succeeded, so they did not come from the backup either.

**Fix.** Both clients repeat the query as `QueryIntactAccounts`, and still end with `data_corrupt`. The owner skips the damaged roots and partitions, and omits each account that they may
cover, unless a newer run has it. So it lists no deleted account and no old revision. The runbook now exports by name from both clusters' lists, which also keeps the partial export of a
damaged account from overwriting its backup.

The test found a second fault: a cold read fetches the metadata of older tables in advance, and failed on a lost one that it did not need. It now goes on without it.

| Rejected | Objection |
|---|---|
| Change only the runbook | No list had the accounts that were created since the backup |
| A flag in the ordinary page | Earlier clients would fail to parse it, or take the list for complete |

**Cost.** One more query kind. An owner of an earlier release refuses it, and its shard is skipped as before. By the code, a page takes two consecutive GETs for each lost table.

**Tests.** `TestIntactAccountsAreListedBesideDamagedTables`, `TestAccountsIncludesIntactOnesOfDamagedShard`, and its counterpart in TypeScript's `iteration.test.ts`.
