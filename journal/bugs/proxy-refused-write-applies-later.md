# A write that the proxy refused applied later

Case `proxy-refused-write-applies-later`, found by an independent model tester of the Go client and HTTP.

**Symptom.** Through the packaged nginx, writes with an `Idempotency-Key` got 429 while a node was paused. It resumed, and applied them over later
acknowledged values.

**Cause.** nginx repeated the write on the next node and passed on that node's refusal, which speaks only for the repeat.

**Fix.** Such a write first goes to a location without repeats. If an attempt may have been sent, it moves to one that replaces every error
but 412 with 504 `outcome_unknown`. That is the clients' own rule.

| Not chosen | Why |
|---|---|
| A header that tells the node of the earlier attempt | Nodes of earlier releases ignore it |
| No repeat at all | A paused node would fail writes that a repeat can settle |

**Cost.** Some 429 and 503 become 504. Operators must install the new configuration.

**Test.** `TestPackagedProxyReportsRefusedRepeatAsUnknownOutcome`.
