# Status misled after a refused cold start

Found by an independent model tester of the [cold start's map check](map-rolled-back-to-copy.md).

**Symptom.** After a restart of the controller, status no longer named the map. Its advice to put the map back while nodes ran did not resume service.

**Cause.** The refusal also blocked a new controller's takeover, and the nodes had already updated the old map.

**Fix.** The start is [no longer refused](live-copy-never-starts.md). The loss reports are in the map, so they outlive the controller.

**Cost.** That of the other fix.

**Tests.** `TestLossOfFlushedWriteInUncopiedEpochIsReported`.
