# One unavailable shard failed the other reads of a request

Case `many-reads-fail-together`, found by an independent model tester of the Go client and HTTP.

**Symptom.** The first of 1,000 gets named a paused shard, and 872 others failed without having been sent.

**Cause.** The window of `ReadMany` moved only when its oldest read ended.

**Fix.** A read that is pending for 100 ms leaves the window. A window in the order of completion was not chosen: 128 unanswered reads would
still close it, and later results would take the gateway's memory before the ones that it must send first. The TypeScript client has no window.

**Cost.** Each window with an unanswered read delays the next by 100 ms. When all reads are slow, more of them are in flight than before.

**Test.** `TestUnansweredReadsFailNoOtherRead`.
