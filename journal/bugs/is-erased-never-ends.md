# `IsErased` retried against another cluster

Case `is-erased-never-ends`, found by an independent model tester of the Go client and HTTP.

**Symptom.** After a new cluster had taken the addresses, the call never ended. Once canceled, its error did not always match the context's.

**Cause.** Its retry loop neither checked for a replacement nor attached the context's error. Its calls go to chosen nodes, so they also
did not make the client ask its endpoints, which is how a replacement is detected.

**Fix.** The loop does all three, and also ends with `Close` while the shard has no owner. There is no cost.

**Test.** `TestIsErasedEndsWithItsContextOrItsCluster`.
