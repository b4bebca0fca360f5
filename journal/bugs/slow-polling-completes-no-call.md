# Rare polls counted as a node's silence

Case `slow-polling-completes-no-call`, found by an independent model tester of the clients.

**Symptom.** With `ManualPolling` and a poll every 3.5 s, each write on a healthy cluster ended as `outcome_unknown` or `unavailable`.

**Cause.** The 3 s for a reply, and for the routes, ran while the request awaited `Flush` and the reply awaited `Receive`.

**Fix.** Both timeouts allow for one interval of `Flush` and one of `Receive`. The TypeScript client has no such mode.

The first version used the last interval alone. An independent model tester of the fix called `Receive` twice in a poll (case `double-receive-drops-connection`), so a long one now counts for 3 s more.
A linear decay kept a dead connection for two thirds of one idle period, as another found (`idle-poller-keeps-dead-connection`).

**Cost.** An application that polls rarely replaces a silent connection that much later.

At first only the intervals of `Receive` counted. With many of those but a `Flush` every 8.5 s, a further tester had two of three writes end as `outcome_unknown`.
Measuring both did not suffice: the request for routes got its deadline before the client had seen an interval. It is now judged again when it expires.

**Tests.** `TestCallCompletesWithRareFlushes`, `TestCallsCompleteWithPollsBeyondSilenceTimeout` and `TestPollDelayOutlastsRepeatedReceiveAndThenDecays`.
