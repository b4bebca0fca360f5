# Polls over HTTP held large changes without a budget

**Found by** heap profiles of [small nodes under the largest requests](largest-items-exceed-small-nodes.md). The replies that one node of 96 MiB had received took 24 MB.

**Cause.** A poll reads its first 32 KiB without a slot, and a group's probe reads one change. But a page takes its first change whatever its size, so each could hold 5 MiB, its decoded copy and its JSON.
A node runs up to 512 probes. Its client also collected the large replies of calls that had been given up.

**Fix.** The client asks a gate before it allocates a reply of changes of over 512 KiB. A poll then needs a slot, and without one drops the reply, waits and reads again.
These slots are not those of full pages, whose holders often wait for the bucket. A probe refuses every such reply, which shows that there is a change.
A node's client skips a large reply that no call awaits, and a change's JSON is sent in chunks.

**Cost.** A node serves one poll with such a change at a time for each 128 MiB, up to 16. One that has to wait reads its page twice.
If a large reply's call ID is damaged in transit, the node's client skips it without the checksum, and that call waits for its timeout.

**Wrong step,** found by an independent model tester. A poll that had waited for the result budget then waited for a slot, whose holder waited for that budget. Both timed out, and
delayed every large reply. Such a repeat now takes no slot (`TestPollThatHoldsResultBudgetWaitsForNoSlot`).

**Tests.** `TestLargeChangeWaitsForSlot`, `TestProbeFindsLargeChangeWithoutReceivingIt` and `TestLargeReplyToAbandonedCallTakesNoMemory`.
