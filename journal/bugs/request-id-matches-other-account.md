# A chosen request ID matched another account's

**Found by** an independent model tester of the clients.

**Symptom.** A write with an unused ID was refused as a reuse or, with equal 32-bit digests, acknowledged with another account's revision and not applied.

**Cause.** A request's key was its ID XOR the account's hash, so each key had one ID for every account of the shard. The index mixed in the shard's scope as linearly.

**Options.** A one-way hash in the same 16 bytes costs a SHA-256 for each write on each replica, and two lookups around the upgrade. Comparing the account after a match does not
help the second write, which needs a key of its own.

**Fix.** The key also has the account's hash. The index in memory replaces that and the scope with a secret hash, and so keeps its size. From cluster version 6 on, request rows have
the whole key. A lookup in tables tries the short key second, so retries across the finalization match. Digests are unchanged.

It costs 8 bytes for each entry of a memtable and each request row. Rows from before the finalization can still match, for a minute. Two accounts with the same 64-bit hash
still share their IDs, since a logged rejection has only the hash. Their writes match only with the same ID and equal digests.

**Tests.** `TestChosenRequestIDDoesNotMatchRequestOfOtherAccount`, `TestRetryMatchesRequestRowFromBeforeFinalization`.
