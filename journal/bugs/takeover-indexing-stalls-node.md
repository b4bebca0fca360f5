# Large batches stalled the event loop

**Found by** an independent model tester who followed leads from the code.

**Symptom.** After three replicas had restarted, a new owner indexed millions of records in one iteration of up to 10 s. It was failed over while it ran, and the next owner did the same.

**Cause.** Budgets counted entries or requests, of which one can hold 10,000 operations. A search of the event loop found five such places.

| Work | Was bounded by | Is bounded by |
|---|---|---|
| A new owner's indexing | 1,000 to 10,000 entries | The same index cost: 1 for an entry, and 1 for each 8 operations or 16 KiB |
| The task of a takeover index, for which a takeover waits on the loop | 1,000 entries | That cost |
| A recovery in parts | 10,000 entries in a tick | That cost |
| New writes | Their bytes, and not at all above 16 KiB. The frames of many clients can end in one iteration | Also 128 bytes for each further operation. Only a write of up to 129 operations is exempt |
| Completions of tasks, such as a standby's 96 replies of 1 MiB | Nothing | 100 ms, after which the rest wait for the next iteration |

Pages of changes count bytes and omitted operations, sweeps count keys, and a follower's appends decode no operation.

**Rejected.** A clock in `core`: the simulator's stands still within an iteration. A cost of 1 for each operation: a recovery in parts would then apply only 200,000 operations a second.

**Cost.** A third large batch in one iteration is copied into the admission queue. One entry is still applied whole.

**Tests.** `TestIterationIndexesBoundedCountOfOperations`, `TestTaskOfTakeoverIndexTakesOneLargeBatch`, `TestPrefixWriterAppliesBoundedCountOfOperationsInOneStep`,
`TestIterationStartsBoundedCountOfOperations` and `TestSlowPostedFunctionsRunInOrderAcrossIterations`.

**A panic in the first form.** An independent model tester showed that ordering the queue by bytes read the log of an ended owner, which may have been dropped.
Each queued owner now keeps its size. The test is `TestTakeoverBesideEndedOwnerWithDroppedLog`.
