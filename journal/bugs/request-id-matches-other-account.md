# A chosen request ID matched another account's

**Found by** an independent model tester of the clients.

**Symptom.** A write with an unused ID was refused as a reuse or, with equal 32-bit digests, acknowledged with another account's revision and not applied.

**Cause.** A request's key was its ID XOR the account's hash, so each key had one ID for every account of the shard. The index mixed in the shard's scope as linearly.

**Options.** A one-way hash in the same 16 bytes costs a SHA-256 for each write on each replica, and two lookups around the upgrade. Comparing the account after a match does not
help the second write, which needs a key of its own.

**Fix.** The key also has the account's hash. The index in memory replaces that and the scope with a secret hash, and so keeps its size. From cluster version 6 on, request rows have
the whole key. A lookup in tables tries the short key second, so retries across the finalization match. Digests are unchanged.

It costs 8 bytes for each entry of a memtable and each request row. Rows from before the finalization can still match, for a minute.

## Accounts with equal hashes (open)

Two such accounts still share their IDs, since a logged rejection has only the hash. Among 40 million accounts there is a pair with a chance of 4 in 100,000, but a search finds one for a given name in a second.
It matters only if a caller uses one ID for both within a minute.

A backfill then succeeded without its write, since its write chain took the owner's refusal for another attempt's success. That is fixed: a chain's IDs now depend on the account's name.
An ordinary write gets `invalid_argument`. Its digest covers the account's name, so it passes for a repeat only if the 32-bit digests are equal too.

| Option for ordinary writes | Why not |
|---|---|
| After a match with another digest, look up a second ID that is derived from the name | The owner cannot tell another account's request from a reuse in the same account, which it must refuse. A rejection and a request row have no name |
| The clients derive the ID from the name | A retry through a client or node of the previous release would have another ID, and apply twice |
| A second fast hash in the key | Names can be chosen for that as well |
| The owner mixes a cryptographic hash of the name into each ID before it logs it | It would fix this. It costs a SHA-256 for each write on the event loop, and second lookups after a finalization and in a promoted standby, where a mistake applies a write twice. Not built |

**Tests.** `TestChosenRequestIDDoesNotMatchRequestOfOtherAccount`, `TestRetryMatchesRequestRowFromBeforeFinalization`, and `TestAccountsWithEqualHashesCanUseOneRequestID`, which expects the ordinary write's failure.
