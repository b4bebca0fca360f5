# Hanging GETs delayed an overdue flush

Bug `hung-gets-delay-overdue-flush`, suspected by a developer from reading the code, and reproduced in the simulator only.

**Symptom.** All nodes were paused for 6 s with an unflushed write, and resumed while GETs hung. Although PUTs worked, the write was still unflushed 5 s later.

**Cause.** The flush of overdue entries [follows one read of the map](erased-bytes-return.md), and waited for as long as that read took.

**Fix.** It waits for at most 2.5 s, and then proceeds as it does after a failed read.

**Cost.** A resumed replica that gets the map from neither the bucket nor a peer in that time can store erased bytes again, until the next sweep. Durability comes first.

**Test.** `TestScenarioOverdueWriteIsFlushedWhileGetsHang` in `internal/testing/sim`.
