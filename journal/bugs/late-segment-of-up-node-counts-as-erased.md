# An erasure was confirmed over a healthy node's late segment

Case `late-segment-of-up-node-counts-as-erased`, found by an independent model tester of the core, whose record had it in 4 of 414 confirmed erasures under late PUTs.

**Symptom.** A segment's PUT got a 500, and its retry succeeded. The bucket applied the first attempt after the segment's trim. A later query
gave `erased: true`, although the value stayed in the bucket until the next sweep.

**Cause.** Only the streams of absent members were listed. A node that was up answered from its writer's memory, unless it had been down before.

**Fix.** Every node sweeps its own stream as the last step of a query, and reads its stored answers if the listing has them. Concurrent queries share that listing.

**Cost.** One LIST, and usually one GET, on each node for the round that confirms an erasure. A node that cannot reach the bucket delays the confirmation.

**Test.** `TestScenarioErasureIsNotReportedOverLateSegmentOfUpProcess`.
