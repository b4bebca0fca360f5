# A controller's slow clock hid a loss from a consumer

Case `slow-controller-clock-hides-loss`, found by an independent model tester of the core.

**Symptom.** The controller's clock was 30 s slow when three replicas crashed with an acknowledged write. A consumer with a `since` before that write got neither the write nor the loss.

**Cause.** A loss report had the time of the controller's own clock, and a consumer skips the reports before its `since`.

**Fix.** A report has the cluster's time, as commits do.

**Test.** `TestLossReachesConsumerDespiteSlowClockOfController` in the simulator.
