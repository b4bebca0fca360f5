# Account deletions exceed the memory limit

Case `account-deletions-exceed-memory`, found by an independent model tester of the storage engine.

**Symptom.** A purge of a million accounts took a node to 205 of 128 MiB.

**Cause.** The changelog keeps each deleted account's name until its erasure, 7.5 minutes later, and the erasure's plan held two more maps of them. No limit counted these.

**Fix.** Each unerased deletion is charged to the memtables' limit, within a budget of half of it. A shard erases at once when it holds as much as is free of that budget, and
refuses further deletions with `buffer_full` at three times as much. Other writes go on, and no deletion is forgotten, so each still hides its account. The plan has one map less.

**Failed attempt.** With a third of that capacity, the purge missed the case's 4 minutes on two busy processors. Each round waits for a flush, so the capacity sets the rate.

**Cost.** A large purge is slower, and rewrites tables more often. On four processors the case takes 62 s, and peaks at 103 MiB. A shard whose erasure is blocked by a damaged table
eventually refuses deletions.

**Test.** `TestUnerasedDeletionsAreBoundedByMemory`.
