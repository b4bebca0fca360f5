# Merges of history kept erasures waiting

Case `history-merges-starve-erasure`, found by an independent model tester of the fixes to storage. It was a regression from [those merges](history-manifests-exceed-memory.md).

**Symptom.** Nodes of 96 MiB started on 70 checkpoints of each of 768 shards. With `--erasure-delay 60s`, no account was erased after 150 s, against 25 to 30 s before.

**Cause.** Each merge sends up to 32 GETs at once, and so they kept all of the node's requests in flight. Priorities are strict, and an erasure lists and deletes in the lowest class.

**Fix.** At most four such merges run at once. In one run on a busy machine, the erasures took 46 s.

**Failed attempt.** A limit of 16, with a lower priority than reads, changed nothing.

**Cost.** Histories shrink more slowly: `history-manifests-exceed-memory` peaked at 88 of 96 MiB in one run, against 76.

**Test.** `TestFewHistoriesAreMergedAtOnce`.
