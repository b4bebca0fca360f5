# A takeover waits on the event loop for a task's mutex (no bug)

A lead from an independent model review, checked by reading the code.

`TakeoverIndex.Open` takes the mutex that `Apply` holds in a task. That cannot stall a node for long. `Apply` only indexes entries in memory: it does no I/O, takes no other lock and does not wait for the loop.
One task runs at a time, with at most 1,000 entries, and its later parts do nothing to an opened index.
If `Open` did not wait, it would have to discard the index, and the new owner would index those entries and all earlier ones again.

The bound counts entries and not operations, so a batch of large writes takes longer. That wait was not measured. It is now [bounded by operations](takeover-indexing-stalls-node.md).
