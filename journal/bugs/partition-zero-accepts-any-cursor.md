# Partition 0 accepted the cursor of any partition

A lead of an independent model tester.

**Symptom.** Without a count, `"partition": 0` over HTTP and `changes --partition 0` continued another partition's cursor. TypeScript refused it.

**Cause.** Both passed the number to `ChangeOptions`, in which zero is absent.

**Fix.** With an explicit partition, they also pass the cursor's count. Go cannot tell zero from absent without an API change, so a Go caller that wants the check sets `PartitionCount`.

**Cost.** An HTTP client that sends `"partition": 0` for no partition must omit it.

**Test.** `TestPartitionZeroRefusesCursorOfOtherPartition`.
