# A backfill of several chunks never completed in a brownout

**Found by** an independent model tester of the clients.

**Symptom.** With PUTs of 3 to 6 s, each repeat of an HTTP backfill of 5,000 puts gave 504, and left the same 2,997 records.

**Cause.** Chunks of 999 were sent in sequence under one timeout, each waited for its flush, and a repeat began again with the first.

**Options.** A repeat with the same [request ID](../decisions/repeated-calls.md) passes the applied chunks, but not every caller sends one. Larger chunks would fail their condition more often, and need cluster version 5.

**Fix.** Up to 11 chunks, the largest HTTP request, are sent at once. A chunk that shares a record with an earlier one still waits for it. After an error, the applied chunks need not be the first ones.

**Test.** `TestBackfillOrdersOnlyChunksThatShareARecord`.
